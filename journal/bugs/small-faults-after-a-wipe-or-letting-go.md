# A wiped tablet gave an empty backup, and two answers differed for a part that was let go of

**Found by** two testers, both models.

**How it showed.** `backup` and `verify` passed at a tablet with no store. `record` refused a serial that the API knew, and a repeat had `fail` with no concern.

**Cause.** Only a plant knew a lost store. The command took a withheld part for an error. A short call's memo has verdicts alone.

**Fix.** A tablet that has run before and has no store refuses both commands, and refuses a backup until it holds something again. The command takes a withheld part as known. The concern is made from the repeated patch and its saved verdict.

**Test.** `a_tablet_that_has_lost_its_store_gives_no_empty_backup`, `a_call_and_a_file_count_once_after_their_part_was_let_go_also_from_a_backup`, and `cases/files/command_forgets_a_serial_that_was_let_go.py`.

**Cost.** None.
