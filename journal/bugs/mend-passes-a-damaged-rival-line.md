# `mend` and `verify` passed over rival lines

**Found by** a model, as a tester.

**How it showed.** After a split, one archive lost an object of the shorter line of eras, which had a hold. `mend` exited with 0 and copied nothing, and that archive alone gave no export.

**Cause.** Both commands read only the latest era's line.

**Fix.** `mend` mends each era of each line. `verify` checks a rival era's hashes in each place whose certificates say that it has that era.

**Test.** `cases/archive/mend_passes_a_damaged_rival_line.py`.

**Cost.** Those eras are read too, one at a time.
