# A cached page spoke for a disk that had stopped reading

**Found by** a tester, a model. Release 0.2.0-dev only exited there.

**How it showed.** A tablet's disk stopped reading during one start, while writes still worked. The tablet gave up 187 of 200 unsent flags for good, and reported the loss.

**Cause.** A sector counts as lost only if an end of its file can still be read. The start had just read the first page, so the system's cache answered for it.

**Fix.** The ends are read with `O_DIRECT`. A file system that refuses that gets a plain read, as before.

**Test.** `cases/disk/read_outage_behind_the_cache_costs_patches.py`. Its model of the cache now lets a direct read through to the failing disk, as the system does. It fails with that model on the build before the fix. No real device was tried.

**Cost.** An open and an uncached read for each failed read.

**Also tried, or left.** Probing nine pages before the file's end passed the script, but a journal of 60 flags is too short for that, and a tablet with a lost tail no longer started.
A file of one page has no other end to ask, so an outage that begins just as it is read still counts as its loss.
