# A full carrier said that nothing was unsent

**Found by** the tester `t-disk3`, a model.

**How it showed.** A tablet that was restarted on a full disk did not deliver a carried shift of over 1 MiB. Its sync succeeded, `unsent` was 0, and `send` failed.

**Cause.** Reading a large suffix from the shelf copies it to a temporary file. The sync and the count both passed over one that could not be read.

**Fix.** On a full disk the copy is made in memory, up to 256 MiB. Past that, or if the disk fails the write, the sync fails and says why, and `unsent` counts each suffix that cannot be read.
`verify` took the lack of room for a fault, and `backup` failed. The first now makes no copy, and the second makes it on the backup's disk.

**Test.** `cases/disk/full_carrier_says_nothing_is_unsent.py`, `full_carrier_cannot_send.py` and `full_carrier_is_verified.py`, and the simulator's
`a_sync_fails_if_the_carriers_disk_takes_no_copy_of_a_large_shift`.

**Cost.** A full node may hold its shelf in memory.
