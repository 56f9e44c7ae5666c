# Verify cuts the log and says that it is sound

The tester `disk`, a model, found it. `verify` on a stopped plant cut half of its log and exited 0, and no later start reported that.

**Cause.** Opening a store repaired it, and only the process that opened it knew.

**Fix.** Commands on a stopped folder open it under an overlay, which keeps changes in memory and fails where a start would give something
up. A start puts each loss on record as a `damaged-*` name before it cuts, and the status, the metrics and `verify` list those.

**Test.** `stopped::damage_fails_both_commands_and_a_backup_waits_until_the_loss_is_accepted` and
`losses::a_look_fails_on_a_loss_and_a_start_puts_it_on_record_wherever_it_crashes`.

**Cost and notes.** A stopped folder with no usable checkpoint is indexed in memory. Damage that parity can undo is a fault on a stopped
folder, since it stays there. A record in a file of its own was the first idea, but it needs room and can itself lose a sector. The crash
test first failed because it left marks unsynced: with no parity, damage to the last batch after a power loss looks like a torn tail, as it
does in a folder of an earlier release.
