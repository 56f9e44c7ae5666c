# A recall of laws 2 that a slow clock ended let old values count

**Found by** an earlier fixer, a model.

**How it showed.** A value from before the recall counted after the upgrade, and its part was released.

**Cause.** Such an end goes by dates, and this one was dated before the value.

**Fix.** An end that is dated before its own recall is from a wrong clock, so plants take it as one that must be seen. If the clock was slow at both
orders, their dates agree. But a value that a plant held before the end lies under one of the recall's voids, or before the end in a lone plant's log. A plant that
finds one gives the recall a better end, which then reaches every part. So it also strikes values that were offline.

**Test.** `an_end_of_laws_2_that_is_dated_before_its_recall_must_be_seen` and the three after it. `cases/known/earlier_recall_was_slow_throughout.py` uses the earlier release.

**Cost.** Good values that were recorded under laws 2 after such an end are void too, on every part. One value with a date in the future looks the same as a slow plant.
A plant that was cut off while the recall ended moves the end to when it heard of it, since its voids look the same as those of a linked plant after another's slow end. A release loads the lane of a part that has a void of such a recall.

**What did not work.** Heights alone would void good values from tablets that follow no part. To take every end of laws 2 as one that must be seen would make an escape
of each part that was measured after a recall. The log's order proves nothing among several plants, since a wiped one gets its own ticks back in any order. A tester showed the same of a lone plant that is restored:
`cases/known/restored_plant_doubts_a_right_clock.py`. So only the log from before the upgrade counts. A restore under the earlier release can still mislead it, to the safe side.

**What no node can tell.** If no plant held a value that shows the clock to be slow, these two leave the same bytes. Waiting brings no more evidence.

1. A tablet measures at 10:00 and stays offline. At 10:30 a plant that is an hour slow recalls the gauge and ends that.
2. At 09:30 a plant with a right clock recalls the gauge and ends that. A tablet measures at 10:00.
