# A value that was taken back still counts

**Found by** a tester, a model, as two leads.

**How it showed.** A row of a loaded sheet was emptied, and its part was released on the old value. A withdrawn value left its `min` and `max` counting.

**Cause.** A file only adds patches. The laws take `min` and `max` for samples of their own.

**Fix.** A file is refused if a recorded row is empty beside other old rows, or has another passing value at the same time.

Under laws 3 a withdrawal also takes back the extremes that stand just after its value. A void by id needs no such rule, since the value's own sample is then owed.

**What is not tied.** A QIF `overall` after a flag on the same result, and a profile's deviations, which are a characteristic of their own. Those must be withdrawn by their own ids.

**Test.** `a_row_that_was_emptied_or_changed_is_in_doubt_until_its_value_is_withdrawn`. `a_withdrawal_takes_back_the_extremes_of_its_value_and_no_others`.

**Cost.** A second inspection on the same form needs `--only-new` if it repeats one row and leaves another empty. A lane with an extreme keeps the index that companions need.
