# A backup hides damage to a journal

The tester `starts`, a model, found it. A stopped tablet's backup left out a damaged batch in silence, and the cracked part was released.

**Cause.** The command repaired the journal as it opened it, and copied what was left without the record of the loss.

**Fix.** It opens the folder under an overlay and fails. After a start has recorded the loss, it fails until that is accepted.

**Test.** `stopped::damage_fails_both_commands_and_a_backup_waits_until_the_loss_is_accepted`.

**Cost and notes.** A tablet with such a loss needs an operator before its next backup.
