# A recall of laws 2 that a slow clock ended let old values count

**Found by** an earlier fixer, a model.

**How it showed.** A value from before the recall counted after the upgrade, and its part was released.

**Cause.** Such an end goes by dates, and this one was dated before the value.

**Fix.** Such an end is [in doubt](../which-came-first.md) until a person resolves it, and no plant moves it. The rest of this page is about the first fix, which laws 4 removed.

**The first fix.** An end that is dated before its own recall is from a wrong clock, so plants take it as one that must be seen. If the clock was slow at both
orders, their dates agree. But a value that a plant held before the end lies under one of the recall's voids, or before the end in a lone plant's log. A plant that
finds one gives the recall a better end, which then reaches every part. So it also strikes values that were offline.

**Test.** `a_release_that_rests_on_the_date_of_an_end_of_laws_2_is_rejected_until_that_is_resolved` and those after it. `cases/upgrade/earlier_recall_was_slow_throughout.py` uses the earlier release.

**Cost of the first fix.** Good values that were recorded under laws 2 after such an end are void too, on every part. One value with a date in the future looks the same as a slow plant.
A plant that was cut off while the recall ended moves the end to when it heard of it, since its voids look the same as those of a linked plant after another's slow end. A release loads the lane of a part that has a void of such a recall.

**What did not work.** Heights alone would void good values from tablets that follow no part. To take every end of laws 2 as one that must be seen would make an escape
of each part that was measured after a recall. The log's order proves nothing among several plants, since a wiped one gets its own ticks back in any order. A tester showed the same of a lone plant that is restored:
`cases/upgrade/restored_plant_doubts_a_right_clock.py`. So only the log from before the upgrade counts. A restore under the earlier release can still mislead it, to the safe side.

**What no node can tell.** If no plant held a value that shows the clock to be slow, these two leave the same bytes. Waiting brings no more evidence. See `cases/upgrade/earlier_slow_clock_leaves_no_sign.py`.

1. A tablet measures at 10:00 and stays offline. At 10:30 a plant that is an hour slow recalls the gauge and ends that.
2. At 09:30 a plant with a right clock recalls the gauge and ends that. A tablet measures at 10:00.

The first fix made two wrong answers of its own, both on the safe side. In each pair, the first history needs P's value void, and the second needs it to count.
Every node has all the entries, so waiting tells nothing more.

A split, in `cases/upgrade/split_at_an_earlier_recalls_end_makes_escapes.py`:

1. Plant B is cut off. P is measured offline at 10:00, while the recall is open. At 10:10 B voids a value on Q. At 10:30 plant A, which is an hour slow, ends the recall. P's value then reaches A.
2. Plant B is cut off. At 09:30 A ends the recall. P is measured at 10:00, and that reaches A. At 10:10 B voids a value on Q.

A date in the future, in `cases/upgrade/earlier_future_date_makes_escapes.py`:

1. P is measured offline at 10:00, and Q at 10:20. Q's value reaches a plant that is an hour slow. At 10:30 that recalls the gauge and ends it. P's value then arrives.
2. At 09:20 Q is measured by a tablet that is an hour fast. At 09:30 a plant with a right clock recalls the gauge and ends it. P is measured at 10:00.

**Narrower rules** were thought through, and not built. Each lets a recalled value count in some history:

| rule | the value that would count |
| --- | --- |
| Move the end only on the part that shows the sign | P's, in both first histories |
| Heed only the voids of the plant that ended the recall | P's, in the first history of the split |
| Move the end only to just after the value that shows the sign | An offline one from between that value and the true end |
| Spare values that were recorded on top of a void with the end | One from an old file that was loaded after the end, and is dated after the slow end |
| Bound the end by when another plant wrote it into a lane | Any, if both plants took their time from one wrong source |
| Ignore a date that is still in the future at the upgrade | Any, if the plant is still slow |

**What ends them** was tried on folders of e3b2326. A new measurement ends both escapes, and the old value with its old date does not. A second recall strikes the value that left no sign, even if the clock is still slow.
