# An acknowledged batch was dropped as unfinished

**Found by** the tester `known`, a model.

**How it showed.** After a power loss and a lost sector, a tablet's last flag was gone and its status was clean.

**Cause.** Nothing that was synced showed that the last batch had been acknowledged.

**Fix.** [Parity](lost-sectors.md) is synced before a batch is acknowledged. It restores the sector, and shows how far the log went if it cannot.

**Test.** `the_last_batch_outlives_a_power_loss_and_a_sector` and `a_last_batch_that_cannot_be_restored_is_reported_after_a_power_loss`, in the
store's `parity.rs`.

**Cost.** A second fsync for each commit. A batch whose parity finds no room is still acknowledged, with only the unsynced note.
