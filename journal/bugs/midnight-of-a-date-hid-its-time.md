# The midnight of a date hid the time beside it

**Found by** a tester, a model.

**How it showed.** A database wrote `Date` as `2026-03-02 00:00:00`, beside a `Time`. Each value was dated at midnight, so it answered no rework of that day. Two tests of one day had one time, so a failed retest could be left out as old.

**Cause.** Only a date with no clock took a `Time`. Two results were one if their earliest times met, whatever other times they had.

**Fix.** A midnight with no offset takes a `Time`. With an offset it stays, since the `Time` may be in another zone. Equal results that share their earliest time and differ in another are in doubt.
Both releases dropped the `Time`, so a recorded midnight proves no result old. The mirror case, a `Time` on 1 January 1900, is refused.

**Test.** `a_time_is_the_earliest_that_it_can_mean` and `a_time_beside_a_date_with_a_clock_tells_two_tests_apart`.

**What did not work.** At first a row was no longer compared with its recorded midnight, so it counted twice after an upgrade. The second test shows that.

**Cost.** Such a log from an earlier release counts as undated in its old rows.
