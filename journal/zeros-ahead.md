# Writing zeros ahead of a log

**Problem.** The largest plant's commit lock was held 65% of the time in a storm, and ticks waited 20 to 40 ms for it at the 99th
percentile. Most of each hold was the sync. A commit lengthened the file, so `fdatasync` also had to commit the file system's journal.

**Measured first**, on five of the fleet's kind of machine: 1,500 writes of 2,000 bytes, each synced. Ranges are over the machines.

| | ext4 on a loop device: median, ms | processor time, µs | ext4 on the virtual disk: median, ms | processor time, µs |
| --- | --- | --- | --- | --- |
| appending | 0.75 to 1.05 | 393 to 626 | 0.22 to 0.28 | 80 to 120 |
| overwriting zeros | 0.17 to 0.36 | 93 to 206 | 0.11 to 0.14 | 53 to 86 |

At 350 syncs a second on the first kind, that is about an eighth of a core. The change's effect on a fleet was not measured apart from others.

**The rule.** When a small batch passes the end of the file, the same sync also carries up to 128 KiB of zeros. A large batch adds
none, so a flood of shifts is not written twice. A short log gets a quarter of its length, which keeps a tablet's journal small. Our first
version took a quarter of the *position*, which a journal never resets, and a test of its size failed.

| other option, not built | why not |
| --- | --- |
| `fallocate` | On ext4, the first write to such a block still changes the file's metadata |
| Reusing old files | Their stale records would have to be told from new ones |
| Releasing the lock before the sync | A tick would still wait for the sync in flight, and then for its own |

**The price.** A tail that a disk has zeroed to the very end now looks like room, where it was reported as a torn tail. A tail that was
cut off never showed either.
