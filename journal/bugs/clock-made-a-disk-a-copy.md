# A clock that was set back made a sound disk a copy

- **Symptom:** After a clock was set back and the power was cut, plants refused releases and tablets refused files.
- **Cause:** A file that was changed before it was born passed for one that `rsync -a` had put back. A write under a clock that was set
  back looks the same.
- **Fix:** No two times are compared. The store marks its lock file as changed once in each second in which it syncs, so a tool that
  puts back only changed files replaces that file too. A start notices that the lock file is another one.
- **What that fix broke:** A copy from before the upgrade has no note of its lock file, so `rsync -a` put it back unnoticed, and a founder released
  over its fleet's hold. A store with no such note is now judged once by the old rule. That leaves out a file whose inode also changed before its birth,
  as it does under a clock that was set back. The fix had also saved 0 as the latest copied file, so `cb3e7c20` took a moved folder for a new copy after a roll back.
- **What it had left:** With no times of birth, a plant noticed no copy at all, and released likewise. It now knows its lock file by the inode's last change, as a
  tablet does. Inode numbers would spare a doubt after `chown`, but a file system may give a removed file's number to its copy.
- **Tests:** The cases `copy_from_before_the_upgrade_releases_alone`, `moved_folder_rolls_back` and `copy_with_no_times_of_birth_releases_alone`.
- **Not chosen:** Comparing with the inode's time of change at every start still goes by a clock. Noting each file's identity fails, since the store
  replaces files itself. Dropping the check would let a nightly `rsync` pass for a restart.
