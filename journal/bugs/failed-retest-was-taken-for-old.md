# A failed retest was left out as an old result

**Found by** a tester, a model.

**How it showed.** A second file had a part's failure again, and `record` left it out. Either the tablet had not heard of the first one's disposition, or both files said `08:00` and gave no day.

**Cause.** A file was held to have only grown if each of its own parts had lost nothing. A time with no day was taken for an instant.

**Fix.** A repeated open failure with no time of day is old only if the file's old lines are all of an earlier file, as [for counts](grown-json-lines-double-a-count.md). A time with no day is as vague as a day with no time.

**Test.** `a_failure_with_no_day_or_no_time_is_old_only_beside_all_of_its_file`.

**Cost.** A rolling log with no times needs `--only-new` while it has an open failure.

**What stays.** A second file that repeats every result of the first, with no times, is byte for byte what a grown log would be. It is taken for one, with a warning.
