# A recall spared the values of a tablet that a sync had shown to be slow

**Who found it.** A model that tested b026280d.

**How it showed.** A slow tablet dated new values before a recall's `since`.

**Cause.** Only an order in the value's own lane could show that the clock was slow.

**Fix.** A plant tells its time, and a tablet that is over 5 minutes behind marks the values that it dates. The time was first in each hello, which took an empty sync from 500 to 510 bytes, past its limit. So an empty sync has none.

**Test.** `a_recall_spares_no_value_that_a_tablet_dated_after_a_sync_showed_its_clock_to_be_slow`.

**Cost.** One small message in a sync. A fast plant makes recalls void more. Values from before the check [go by the plant's record](recall-spared-a-value-from-before-a-clock-check.md).
