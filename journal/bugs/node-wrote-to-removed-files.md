# A node acknowledged writes to files that had been removed

**Found by** a tester, a model, who played a cleaning job.

**How it showed.** The files in a running tablet's store were removed. `verify` passed, a crack got 200, and after a clean restart it was gone.

**Cause.** A removed file can be written and synced through its handle.

**Fix.** The disk knows the device and inode behind each log file's name. After each sync it looks whether that name still leads there, and once a second it does so for all of them.
One miss fails every later sync, `/health` and `verify`. The handles still read, so `backup` saves all that was acknowledged.

**Considered.** The count of links would be one call less. It misses a file that was moved, one that a snapshot has linked to, and NFS's renaming of an open file.
The look uses `statx` for the inode alone, since a question about times makes newer kernels update them at the next write.

**Test.** `disk::real::tests` has four ways to take a file away. `guards::taken_files` goes through the backup and the restore.
