# A silent name server stopped the API

A model found it, as the tester `review`. A cut-off plant with forty named peers took many seconds for a reading or its status.

**Cause.** Each dial began a new lookup, which cannot be given up, on the threads that also serve the API.

**Fix.** A lookup has a thread of its own. There is one at a time for each name, and at most 512.

**Test.** `a_lookup_that_hangs_is_not_repeated_and_holds_up_no_other`, and the case.

**Cost.** After a cut ends, a dial may still wait for the lookup that began during it.
