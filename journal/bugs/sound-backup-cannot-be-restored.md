# A sound backup could not be restored

**Found by** the tester `t-disk3`, a model.

**How it showed.** `restore` refused the backup of a restored tablet that had a shift of its earlier life on its shelf. The release before had taken it.

**Cause.** A tablet had come to admit such shifts at each start, so the opened backup held more than its manifest named.

**Fix.** `restore` opens the backup without that step, and compares its entries and hash with the manifest exactly.

**Test.** `cases/disk/sound_backup_cannot_be_restored.py`, `whole_tablets_backup_cannot_be_restored.py` beside it, and
`a_backup_is_held_to_its_manifest_though_a_start_would_admit_a_shift_from_its_shelf` in the runtime's `wide_damage.rs`.

**Cost.** None.

**What else was tried.** Opening the copy once more before the manifest is written would not help backups that exist already.
The first fix took any backup of a tablet that opened with more entries. That left its hash unchecked, and a later tester and the simulator both found a sound one that
it still refused: the start had sealed an empty pack, which changes only the hash.
