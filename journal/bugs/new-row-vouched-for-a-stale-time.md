# A new row made a stale time pass for a failure's own

**Found by** a tester, a model.

**How it showed.** A retest failed again, with the start of its job for a time. It was left out as old, since another part's row in its file had a later time. A second job in a DFQ file did the same, and so did a QIF value's own time beside an overall failure.

**Cause.** Any second time of the characteristic was taken to show that each row has its own. But a retest can stand beside any new row.

**Fix.** Only old passes show that, and only with a time in their own row. In QIF and DFQ, a time that several parts share is never their own.

**Test.** `only_old_rows_show_that_a_failures_time_is_not_the_start_of_a_job`, `a_time_that_parts_of_one_job_share_is_not_their_own`, and `new_time_of_another_part_hides_a_failed_retest`, `retest_of_two_jobs_is_left_out` and `start_of_a_job_is_taken_for_a_failures_own_time` in `cases/clients`.

**Cost.** A log that has not only grown at its end needs `--only-new` if it has an old failure and no such pass. That includes a QIF file that gains results, dated only by their starts.

**What did not work.** At first any old row would do. Two retests of two jobs then vouched for each other. Passes alone then refused a log of failures that grew above its footer. So a text that was loaded whole, with several times in its rows, is proof too: `timed_log_of_failures_is_refused_when_it_grows`. A rolling log of only failures still needs the option.

**What stays.** A retest with a stale time is still taken for old beside a repeated pass with another time in its row. A log that was rolled has the same bytes: in one history the failing row is the old one, and in the other a retest that kept its time. To ask would refuse each rolling log that has a failure, at every load. `stale_retest_beside_a_timed_pass_is_left_out` is marked for that.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
