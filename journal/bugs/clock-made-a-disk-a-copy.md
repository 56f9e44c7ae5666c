# A clock that was set back made a sound disk a copy

- **Symptom:** After a clock was set back and the power was cut, plants refused releases and tablets refused files.
- **Cause:** A file that was changed before it was born passed for one that `rsync -a` had put back. A write under a clock that was set
  back looks the same.
- **Fix:** No two times are compared. The store marks its lock file as changed once in each second in which it syncs, so a tool that
  puts back only changed files replaces that file too. A start notices that the lock file is another one.
- **Not chosen:** Comparing with the inode's time of change still goes by a clock. Noting each file's identity fails, since the store
  replaces files itself. Dropping the check would let a nightly `rsync` pass for a restart.
