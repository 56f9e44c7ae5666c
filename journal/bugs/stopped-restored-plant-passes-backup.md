# `backup` passed a restored plant that had not caught up

A model saw it as a tester. `backup` of a restored plant that had never been ready exited 0. It made an old backup look new, so a rotation could drop better ones.

**Cause.** Only a running plant was asked whether it had caught up.

**Fix.** A stopped one is asked too. The test is `a_restored_plant_gives_no_backup_until_it_has_caught_up`.

**Cost.** A restored plant must be started before it is backed up.

**Later.** A tester got the same from a rebuilt plant that was ready and still waited for a share. That one is refused too, which `cases/archive/plant_in_doubt_passes_backup.py` shows.
