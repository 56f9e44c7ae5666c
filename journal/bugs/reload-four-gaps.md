# Four gaps in loading a file again

**Found by** a tester, a model.

| how it showed | cause | fix | case in `cases/clients` |
| --- | --- | --- | --- |
| A refused file of JSON Lines did not save a correction to a value that fails. | Only measurements and flags counted as a file's new failures. | Each target is judged as it would be after the file. If it fails, all its new fixes are saved, so that a later load cannot put an earlier one last. | `refused_file_keeps_back_a_failing_correction` |
| `--only-new` left out a row whose new unit fails the plan. | Rows were paired with recorded values before the plan was asked. | A row with another unit has no twin if it fails and the recorded value does not. | `only_new_drops_a_row_whose_unit_fails` |
| A withdrawn QIF flatness with only a least and a greatest value counted again when its file was loaded again. | Release 0.1.0 recorded only its verdict, so the values had no twin. | A passing value in a machine's file is paired with a struck verdict of its sample. | `withdrawn_verdict_of_an_earlier_release_returns_as_values` |
| A row counted twice if two different files had it and were loaded at once. | Each command compared before the other saved, and their keys differ. | Loads take turns by a lock on `api-token`. That needs no write, and is taken after the input is read. Events take none. | `two_files_loaded_at_once_both_count` |

**Cost.** `--again` records once more a fix that a refusal saved. An undated QIF or DFQ retest of a withdrawn verdict needs `--again`.
A load that is suspended while it saves holds up the others, which say so. Where the file system gives no lock, loads do not take turns.

**What stays.** The pairing with a withdrawn verdict mends only values that pass. One that fails still comes back: `withdrawn_failed_verdict_returns_as_values`.
To pair failures too was tried and undone. A failed retest with other values was then refused with nothing saved, and `--only-new` dropped it.
The record has only the verdict, so an undated retest looks like the old result.
Events on standard input are not compared for corrections, so a refusal of those saves none.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
