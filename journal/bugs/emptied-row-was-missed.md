# An emptied row was missed, or hid a failed retest

**Found by** a tester, a model, who aimed at [the fix for emptied rows](value-that-was-taken-back-counts.md).

**How it showed.** A sheet with an emptied or changed row loaded if it had another name, or if the row had moved. Where it was refused, the refusal named only that row, and its `--only-new` dropped a failed retest.

**Cause.** The row was known by its file's name and its line. A refusal gave only one doubt.

**Fix.** The row is known by its part and characteristic, among the values that the file lacks. Those must be from a file of this name, or from one that this file repeats. The refusal gives both doubts.

**Test.** `emptied_row_is_missed_under_another_name` and `emptied_row_hides_a_failed_retest`, in `cases/clients`.

**Cost.** A file under another name that repeats no row is still taken for another inspection. Otherwise a form could not leave empty what another machine measures.

It stays open as `emptied_row_is_missed_if_no_row_repeats`. A copy whose only row was emptied, and a second machine's form that leaves that row empty, can have the same bytes. To refuse both would refuse every such form.

**A regression.** A tester, a model, found that a log which was begun anew under its old name, with an empty row for a part of the day before, was refused each time that it grew.
A load now marks a key of its text down to its last such row, with the ids of the values that stood. The same rows beside the same values raise no second doubt. The test is `log_with_an_empty_row_is_refused_when_it_grows`.
That costs one more trail for each part with an empty row, also at a first load.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
