# `mend` failed for a source that it could only read

A model found it as a tester. `mend` from a sound archive on a read-only mount exited 3, and left the copy without its earlier certificates.

**Cause.** It had every place list the fleet's addresses, and took a failure there for a lack of history.

**Fix.** That failure no longer counts, and plants write the list when they next use the place. The test is the simulator's `mend_copies_from_a_place_that_it_may_only_read`. The fix costs nothing.
