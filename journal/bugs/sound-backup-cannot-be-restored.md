# A sound backup could not be restored

**Found by** the tester `t-disk3`, a model.

**How it showed.** `restore` refused the backup of a restored tablet that had a shift of its earlier life on its shelf. The release before had taken it.

**Cause.** A tablet had come to admit such shifts at each start, so the opened backup held more than its manifest named.

**Fix.** `restore` takes a tablet's backup that opens with more entries than that. Each file is still checked against its hash.

**Test.** `cases/disk/sound_backup_cannot_be_restored.py`.

**Cost.** The history's hash is not compared for such a backup.

**What else was tried.** Opening the copy once more before the manifest is written would not help backups that exist already.
