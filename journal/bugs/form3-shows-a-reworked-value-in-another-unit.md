# Form 3 showed a reworked value in another unit

**Found by** the tester `t-files3`, a model.

**How it showed.** A released part's results were `10.50 mm; 10.01 (no unit)`.

**Cause.** Values were grouped by unit before those that a rework had made obsolete were left out.

**Fix.** They are left out first.

**Test.** `cases/clients/form3_shows_a_reworked_value_in_another_unit.py`.

**Cost.** None.
