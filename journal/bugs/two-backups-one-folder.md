# Two backups race for one folder

The tester `reports`, a model, found it. One of two backups into one folder got 200, and did not restore.

**Cause.** Each checked that the folder was free and then made it, and the loser removed it under the winner.

**Fix.** Making the folder is the check.

**Test.** `cases/backups/two_backups_one_folder.py`, by hand, since it is a race.

**Cost and notes.** None.
