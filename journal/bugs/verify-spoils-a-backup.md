# Verify spoils a backup

The tester `operator`, a model, found it. `verify` on a backup changed it, and `restore` then refused it.

**Cause.** Opening a plant's folder wrote its notes.

**Fix.** `verify` writes nothing to a stopped folder.

**Test.** `stopped::a_sound_folder_and_its_backup_are_verified_and_stay_as_they_are`.

**Cost and notes.** None.
