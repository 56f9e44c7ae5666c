# With no direct reads, a disk that stopped reading cost a tablet its patches

**Found by** a model that checked the fleet.

**How it showed.** During one start a disk stopped reading, on a file system that refuses `O_DIRECT`. The tablet set 188 of 200 flags aside, though no sector was lost.

**Cause.** A sector counts as lost only if an end of its file still reads. With no direct reads, the system's cache answered for that end.

**Fix.** Such a sector still reads as zeros, so parity can restore it. But that opening of the folder records no loss and cuts nothing: the start fails, and says what to do.

**Test.** `cases/disk/read_outage_behind_the_cache_costs_patches.py` now has a second tablet with no direct reads.

**Cost.** On such a file system, which includes Apple's, a node with wide damage that the disk reports as errors starts only from a copy of its folder.
