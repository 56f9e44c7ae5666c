# The proof that a failure is old refused plain files, and missed a remark

**Found by** a tester, a model, who aimed at [the fix for failed retests](failed-retest-was-taken-for-old.md). The first four were regressions of it.

| how it showed | cause | fix | case in `cases/clients` |
| --- | --- | --- | --- |
| A sheet of one part, with a time in each row, was refused when it gained a row. | A characteristic's only time was taken for a shared one. | In CSV, a time that only one row has had, among old rows with others, is its own. | `sheet_with_times_of_its_own_is_refused` |
| A DFQ file that grew by a large part was refused. So was a sheet with a tail of empty rows. | The earlier file's end was sought only just above the first new row, and separators counted as text. | It is also sought just below the last old row. Empty rows do not count. | `dfq_that_grows_by_a_large_part_is_refused` |
| The very same file was refused after a restore. | The key of its text has no patch, so no sync brings it back. | The file's own key is asked for with its patches. | `file_with_a_failure_is_refused_after_a_restore` |
| A log from an earlier release was refused when it grew. | Loading a known file marked no key of its text. | It does. | `grown_log_is_refused_after_an_upgrade` |
| A retest's remark about the whole part was left out, and the part was released. | Every such remark was excused as a standing footer. | Only one below the last value is, and only if the file has new results. | `repeated_remark_of_a_retest_is_left_out` |
| So was a footer of another report with one more row. | Any growth excused a footer. | A load with a remark marks a key of its text, and the file must have that text without its new rows. A key of only the text above the table missed a number in a column or below. | `footer_of_another_report_is_left_out`, `footer_of_a_report_numbered_elsewhere_is_left_out` |

**What did not work.** The first fix for own times looked only at the new file, so a retest with a stale time passed for old beside a later row. `a_failures_time_is_its_own_only_if_it_stood_alone_among_old_rows` shows that.

**Cost.** A log that grows before its first load after the upgrade needs `--only-new` once. So does one that has grown since a restore took the key of its text. So does a sheet with a standing remark whose other text is edited as it grows.

**What stays.** `sheet_of_one_failure_is_refused_when_it_grows`. A retest with a stale time, beside a later row, can have the same bytes.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
