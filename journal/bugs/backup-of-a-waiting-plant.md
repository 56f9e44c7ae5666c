# A plant that has lost its store makes an empty backup

The tester `operator`, a model, found it. A wiped plant that waited for its peers made a backup with no history, and exited 0.

**Cause.** `backup` never asked whether the node knew that it lacked anything.

**Fix.** It fails on a plant whose store stands in for a lost one, and on a running one that was restored, until that plant has been ready.

**Test.** `stopped::a_plant_that_has_lost_its_store_makes_no_backup_until_it_has_caught_up`.

**Cost and notes.** A stopped copy that has never caught up can still be backed up, and gives what it was made from.

The fault runs then failed, since they demanded that every backup of a running node succeed, which is this bug. Their check now allows that one refusal, at a plant that has yet to
answer with its present disk. Leaving out first disks was a wrong guess: the runner copies those folders, and a plant cannot tell such a copy from one that stands in for a lost disk. The runner tries the backup again, so that its restore still happens.
