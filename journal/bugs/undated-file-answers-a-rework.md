# An old file with no dates answered a rework

**Found by** the tester `t-files3`, a model.

**How it showed.** A copy with fewer decimals, or a file that had never been loaded, closed a rework that nobody had measured.

**Cause.** `record` refused an undated value only if it repeated a result that the part had.

**Fix.** It refuses every passing value with no date that would answer an open rework, and names `--again`.
The file's new failures are still saved, also those that only the plan fails.

**Test.** `old_values_answer_no_rework_however_they_come` and `failures_are_saved_once_from_a_file_that_may_not_answer_a_rework`.

**Cost.** A hand-made sheet needs a time or `--again` to close a rework.
