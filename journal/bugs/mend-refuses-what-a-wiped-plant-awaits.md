# A wiped plant advised a `mend` that refused

A model found it as a tester. A wiped lone plant with two new archives waited, and said to run `archive mend`. That failed, since there was no era to copy.

**Cause.** No command could say that an empty place is new. The simulator's operator did so through the library, which hid that.

**Fix.** `archive accept` says it, and the plant advises that. `mend` still refuses, since on a schedule it would meet two shares that are not mounted.
The simulator's operator makes the command's own call, and only when a plant advises it and no plant is ready.

**Test.** `cases/archive/mend_refuses_the_new_archives_that_a_wiped_plant_awaits.py` follows whichever advice the plant gives. The fix costs nothing.
