# A row with another label passes for a new one

This is open.

**Found by** a tester, a model.

**How it showed.** A sheet with no times of day grew, and its page count, shift or inspector changed. `--only-new` saved its old rows again. And `--replace` of a sheet with a mended work order
brought back values that had been voided or withdrawn. In both, a part was released on a value that had been struck.

**Cause.** A row's author and fields are part of what makes it equal to a recorded one. With no time of day, `Restated::by` doubts only a row that gains a field. A replacement does not ask whether the row that it replaces was struck.

**Fix.** There was no time to try one.

**Test.** `grown_sheet_with_a_new_head_counts_twice.py` and `replacing_a_label_revives_a_voided_value.py` in `cases/known/` are expected to fail.
