# A last batch could still be lost in silence

**Found by** a model, by reading. The guarantees stated two forms as limits.

**How it showed.** A start dropped an acknowledged batch as unfinished, and reported nothing: after a power loss with damage to both its commit and its parity, and
in a folder of 0.1.0 if the lost sector began with the batch. Writing the tests showed two more: a power loss and a lost sector in a folder of 0.2.0-dev, which has no parity,
and a sector that begins within a header whose first bytes are zeros.

**Cause.** A start took "nothing shows that it was acknowledged" for "it was not".

**Fix.** `end-of-LOG` is now synced before each batch is acknowledged, so a note that can be read shows that nothing past it was. Without one, an end that a lost sector
could explain is recorded as a possible loss, with all that follows from a real one. The rule about damaged parity is gone.

**Test.** `a_last_batch_is_reported_after_a_power_loss_whatever_else_is_lost_with_its_commit` and
`a_last_batch_of_an_earlier_release_is_reported_though_it_began_with_the_sector_that_is_lost`, in the store's `parity.rs`. A third test there guards against false alarms.

**Cost.** A third fsync for each commit. In an earlier release's folder, the zeros after a sound batch that ends at or just before a sector's end are, byte for byte,
a lost batch. So 2 sound logs in 512 get a false alarm at the upgrade, or 3 if they have 64 KiB of room. It was 4, until the start asked whether a record whose length ends in those zeros
would fit. `room_in_an_earlier_release_is_a_possible_loss_only_where_a_lost_sector_leaves_the_same_bytes` builds both histories for each alarm that is left, and compares their bytes.
The note of 0.2.0-dev cannot settle it, since a power loss may have taken its last write. `cases/disk/sound_journal_is_a_possible_loss.py` shows the false alarm, and is expected to fail.

**What else was tried.** A thread for that fsync, to overlap it with the parity's, saved no time and doubled the system's share of the processor. Doubting every end beside damaged parity needs no fsync. But a plain power loss tears parity too, and would have raised false alarms.
