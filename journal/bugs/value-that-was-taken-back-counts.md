# A value that was taken back still counts

**Found by** a tester, a model, as two leads.

**How it showed.** A row of a loaded sheet was emptied, and its part was released on the old value. A withdrawn value left its `min` and `max` counting.

**Cause.** A file only adds patches. The laws take `min` and `max` for samples of their own.

**Fix.** A file is refused if a recorded row is empty beside other old rows, or has another passing value at the same time. The row is known by its file's name and its line.

**What stays open.** The extremes. That needs the laws to tie them to their value, as they do companions, and was not tried.

**Test.** `a_row_that_was_emptied_or_changed_is_in_doubt_until_its_value_is_withdrawn`. `cases/clients/value_that_was_taken_back_counts.py` is marked as expected to fail.

**Cost.** A second inspection on the same form needs `--only-new` if it repeats one row and leaves another empty.
