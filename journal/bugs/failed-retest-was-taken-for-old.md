# A failed retest was left out as an old result

**Found by** a tester, a model.

**How it showed.** A second file had a part's failure again, and `record` left it out. The tablet had not heard of the first one's disposition, or both files gave one time: `08:00` with no day, midnight, or the start of the job. A file that grew by a second failed inspection gained no flag.

**Cause.** A file was held to have only grown if each of its own parts had lost nothing. Any time was taken for the value's own. A part was flagged once in a file.

**Fix.** A repeated failure with no time of its own is old only if the file starts with the very text of a loaded one that had it. Each load marks a key of its text. Each inspection has its own flags.

**Test.** `a_failure_with_no_day_or_no_time_is_old_only_beside_all_of_its_file`, `a_row_is_not_the_old_one_under_another_heading_or_with_another_description` and `each_failed_inspection_of_a_file_has_its_flag`.

**Cost.** A file with no times that was rolled, sorted or saved anew needs `--only-new` if it has an old failure.

**What did not work.** The first fix looked only at results, so a second report of one part passed for the first. The second added the text around the table, which still passed a retest among other parts' rows.

**What stays.** A second file that starts with the very text of the first is byte for byte what a grown log would be. It is taken for one, with a warning. `cases/clients/retest_that_starts_like_the_first_test_is_left_out.py` is marked for that.
The two histories are a log that gained a row, and a second test with the same first row. To wait between them would refuse every undated log with a failure, at each load.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
