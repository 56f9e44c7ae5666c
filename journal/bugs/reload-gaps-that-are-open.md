# Four gaps in loading a file again

**Found by** a tester, a model. All four are open, and each has a marked case. No fix was tried, since small changes to reloading have often broken a neighbouring case.

| how it shows | cause | what a fix needs | case in `cases/clients` |
| --- | --- | --- | --- |
| A refused file of JSON Lines does not save a correction to a value that fails. It exits 1 and says that nothing changed. | Only measurements and flags count as a file's new failures. | To judge a correction by its target's limits and plan. | `refused_file_keeps_back_a_failing_correction` |
| `--only-new` leaves out a row whose new unit fails the plan. The refusal before it does not save it either. | Rows are paired with recorded values before the plan is asked. | To leave a row unpaired if it fails the plan and its twin does not. | `only_new_drops_a_row_whose_unit_fails` |
| A withdrawn QIF flatness with only a least and a greatest value counts again when its file is loaded again. | Release 0.1.0 recorded only its verdict, so the values have no twin. | To pair such values with that verdict. | `withdrawn_verdict_of_an_earlier_release_returns_as_values` |
| A row counts twice if two different files have it and are loaded at once. | Each command compares before the other saves, and their keys differ. | A lock from the comparison to the save, or a save that is refused if the part has changed. | `two_files_loaded_at_once_both_count` |
