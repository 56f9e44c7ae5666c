# A reload went by only part of what it had to compare

**Found by** a tester, a model.

| how it showed | cause | fix | case in `cases/clients` |
| --- | --- | --- | --- |
| A long remark that gained `cracked` raised no flag. | A flag has only the first 80 characters. | The note beside it has all, and must be old too. If an earlier release made no note, the file is in doubt. | `long_remark_that_changes_is_left_out` |
| A failed retest was left out where the tablet lacked the plan. | A value that nothing could judge was taken for a pass. | It needs the proof that a failure needs. | `retest_is_left_out_where_the_plan_is_unknown` |
| Emptying a withdrawn value's cell brought back its extremes. | The `min` then stands for the row, and had no withdrawal of its own. | It goes by that of its value. | `emptied_value_revives_its_extremes` |
| A file that two commands loaded at once, under two names, had its failures saved twice. | The later one went by its comparison from before the other's save. | It compares again. | `renamed_file_loaded_at_once_counts_twice` |
| A bare retest was left out if a column had the starts of two jobs. | Any second time showed that a value's time was its own. | A time that several parts and a new row share shows nothing, unless the file has all of a loaded text. | `bare_retest_of_two_jobs_is_left_out` |

**Cost.** With no plan on the tablet, an undated file of bare values needs `--only-new` if it was sorted or saved anew under another name.
So does a timed one under another name that was sorted or has lost rows, if a new row has the time of another part's old one.

**What did not work.** To ask about every bare value refused a batch sheet at each cell that was filled in: `sheet_of_bare_values_is_refused_with_no_plan`.
A long remark in two rows was flagged three times, until the notes' texts were compared: `long_remark_of_two_rows_is_flagged_thrice`.

**What stays.** Under the first file's name, a bare retest is still left out with a warning: `retest_under_one_name_is_left_out_with_no_plan`. It looks like a rolling log of passes, which would need an option at each load.
So is one in a file of several jobs, if no new row shares its job's start and that stands in a column. It looks like an old row with its own time.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
