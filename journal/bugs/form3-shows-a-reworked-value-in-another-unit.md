# Form 3 showed a reworked value in another unit

**Found by** the tester `t-files3`, a model.

**How it showed.** A released part's results were `10.50 mm; 10.01 (no unit)`.

**Cause.** Values were grouped by unit before those that a rework had made obsolete were left out.

**Fix.** They are left out first.

**Test.** `releases::form_3_leaves_out_a_reworked_value_although_only_its_file_states_a_unit`.

**Cost.** None.
