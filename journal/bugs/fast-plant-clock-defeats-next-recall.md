# A recall that a fast clock ended defeated the next

**Found by** the tester `review`, a model.

**How it showed.** A plant's clock was a day fast when it ended a recall. A later value was voided by a second recall, and counted again when that
ended.

**Cause.** Tablets dated the gauge's values at the first end, which was in the future, so that they would count. The second end went by dates alone,
and was earlier.

**Fix.** A value must have seen the end of each recall, as [the slow clock's fix](slow-plant-clock-undoes-recall.md) describes.

**Test.** `a_recall_that_a_fast_clock_ended_does_not_defeat_the_next`, in the runtime's `gauges.rs`.

**Cost.** That fix's. An end that is dated in the future still voids values with dates of their own until that time, which errs on the safe side.
