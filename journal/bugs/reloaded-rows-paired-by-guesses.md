# A reloaded file revived withdrawn values

**Found by** a tester, a model, after [an earlier fix](reloaded-rows-known-only-by-their-line.md).

**How it showed.** A sheet that was sorted and renamed, or had one row edited, was saved whole, and a withdrawn value counted again. In a log with times, a row that moved onto the line of an equal value
was taken for that one. So the other was saved twice, or the log was refused.

**Cause.** Rows were paired by their file's name and their line, and a file that seemed new was saved whole.

**Fix.** Equal results are counted, whatever the name and order. One that the part has is never saved without `--again`. Where it may have been measured again, the file is refused, and `--only-new` or `--again` settles it.
A new repeat never takes the sample of an old row in its file.

**Test.** `no_change_to_a_file_revives_or_doubles_a_value_or_drops_a_failure` and the rest of `reloading.rs` in `crates/files`. The cases are `sorted_sheet_under_a_new_name_revives_a_value`,
`edited_sheet_revives_a_withdrawn_value`, `equal_values_in_a_timed_log_are_mispaired` and `newest_first_log_with_equal_values_is_refused`.

**Cost.** A second inspection with no time of day that repeats one result needs `--again`. It was saved whole before, but it has the same bytes as an edited sheet, so the tests that expected that now expect the refusal.
A second inspection that repeats every result of the first, with no time of day, is taken for the first, with a warning. A file that repeats nothing but a disposed failure saves it anew, which is the safe side.
A new result with no time of day is compared with each of its part's equal values that no row has taken.

**What did not work.** A first version left out equal passing values with only a warning. That dropped real values of a second inspection.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
