# A value that was taken back still counts

**Found by** a tester, a model, as two leads.

**How it showed.** A row of a loaded sheet was emptied, and its part was released on the old value. A withdrawn value left its `min` and `max` counting.

**Cause.** A file only adds patches. The laws take `min` and `max` for samples of their own.

**Fix.** A file is refused if a recorded row is empty beside other old rows, or has another passing value at the same time.

Under laws 3 a withdrawal also takes back the extremes that stand just after its value. A void by id needs no such rule, since the value's own sample is then owed.

**What was guessed wrongly.** A second tester, a model, found that the place and the name were not enough. A withdrawal took away another gauge's sample that was named `overall`,
and so its void: an escape read `released`. It also took the `max` that a restored tablet's other life had written at that height. So an extreme now needs its result's gauge and time.
And an emptied row stayed refused after its value was withdrawn, since a reload took its `max` and its companions to stand.

**What it missed.** [Parts of a QIF result](withdrawal-leaves-part-of-a-qif-result.md), and [a user's own `max`](withdrawal-takes-a-sample-named-max.md).

**Test.** `a_row_that_was_emptied_or_changed_is_in_doubt_until_its_value_is_withdrawn`. `a_withdrawal_takes_back_the_extremes_of_its_value_and_no_others`. `a_withdrawal_leaves_an_extreme_of_another_gauge_or_time`. `a_withdrawal_settles_a_row_with_its_extremes_and_further_gauges`.

**Cost.** A second inspection on the same form needs `--only-new` if it repeats one row and leaves another empty. A lane with an extreme keeps the index that companions need. An undated extreme that is sent in a later call than its value is a sample of its own.
