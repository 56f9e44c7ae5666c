# A failed enrolment let a replacement found a fleet

A tester, a model, found it. An `enrol` of a new plant failed on a full disk. A replacement was then enrolled in that folder, started with no history, and released a held part.

**Cause.** The failure removed the key and left the `first-start` mark. Only a first plant's enrolment touched that mark.

**Fix.** Any other enrolment removes it, before the folder becomes a data folder.

**Test.** The script `failed_enrol_lets_a_replacement_found`.

**Cost.** None.
