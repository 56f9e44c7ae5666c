# A backup did not outlast a power loss

**Found by** a model that tested f2223b22.

**How it showed.** `backup` exited 0, and its disk lost power within 30 s. `restore` then refused the backup for good.

**Cause.** Opening the copy writes a mark at the end of each log, with no sync. `backup.json` had the hashes of the files with those marks.

**Fix.** Each file is synced before it is hashed, and the store's folder after that. `restore` keeps no hashes, so its unsynced marks are harmless. `send`, `export` and the other commands already synced their files.

**Test.** `cases/backups/backup_leaves_nothing_unsynced.py`.

**Cost.** One more sync for each file of a backup.
