# A full carrier said that nothing was unsent

**Found by** the tester `t-disk3`, a model.

**How it showed.** A tablet that was restarted on a full disk did not deliver a carried shift of over 1 MiB. Its sync succeeded, `unsent` was 0, and `send` failed.

**Cause.** Reading a large suffix from the shelf copies it to a temporary file. The sync and the count both passed over one that could not be read.

**Fix.** On a full disk the copy is made in memory, up to 256 MiB. Past that the sync fails and says why, and `unsent` counts each suffix that cannot be read.

**Test.** `cases/disk/full_carrier_says_nothing_is_unsent.py` and `full_carrier_cannot_send.py`.

**Cost.** A full node may hold its shelf in memory.
