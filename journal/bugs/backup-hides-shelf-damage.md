# A backup hides damage to the shelf

The tester `starts`, a model, found it. Neither `backup`, `verify` nor the status showed that a sector had taken a deferred shift.

**Cause.** The shelf only logged what it dropped, and `verify` never read it.

**Fix.** The shelf's losses are on record like the log's. `verify` reads the shelf and the journal too. A log with no file left, or a shelf
whose first file is gone, is a loss as well.

**Test.** `losses::a_look_fails_on_a_loss_and_a_start_puts_it_on_record_wherever_it_crashes`,
`losses::a_running_node_finds_damage_to_each_of_its_logs_when_it_verifies` and
`losses::a_shelf_that_has_lost_the_first_of_its_files_says_so`.

**Cost and notes.** Dropping a file of the shelf or the journal takes one more sync. A lost first file shows only by its parity, so it is
missed in a folder that this version has never started.
