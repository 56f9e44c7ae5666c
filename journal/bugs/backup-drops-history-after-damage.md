# A backup drops history after damage

The tester `operator`, a model, found it. `backup` exited 0 with 38 of 400 entries, and `restore` called that verified.

**Cause.** The backup opened its copy, which repaired itself by cutting, and the manifest took the copy's word.

**Fix.** The copy's log must read back to the source's position with no cut. A node with a loss on record makes no backup until an operator
accepts the loss. `restore` warns if an older backup has the record of one.

**Test.** `losses::a_backup_of_a_running_node_has_everything_or_fails`.

**Cost and notes.** The copy is opened twice. Backups fail after a loss even once peers have sent everything again, because the node cannot
know that they have.
