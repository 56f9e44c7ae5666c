# An acknowledged batch was dropped as unfinished

**Found by** the tester `known`, a model.

**How it showed.** After a power loss and a lost sector, a tablet's last flag was gone and its status was clean.

**Cause.** Nothing that was synced showed that the last batch had been acknowledged.

**Fix.** [Parity](lost-sectors.md) is synced before a batch is acknowledged. It restores the sector, and shows how far the log went if it cannot.

**Test.** `the_last_batch_outlives_a_power_loss_and_a_sector` and `a_last_batch_that_cannot_be_restored_is_reported_after_a_power_loss`, in the
store's `parity.rs`.

**Cost.** A second fsync for each commit. If the parity finds no room, the note is synced in its place.

**Later.** A test had passed by the luck of its seed: after a power loss, a batch that was damaged along with its parity still passed for unfinished. Now a
commit beyond unreadable bytes is a loss if the parity's end is damaged too. My first try did not ask for the commit, and took a torn mark beside torn parity
for a loss, which the crash tests caught. The tests are `a_last_batch_that_had_no_room_for_its_parity_is_not_lost_in_silence` and
`a_last_batch_that_is_damaged_along_with_its_parity_is_reported_after_a_power_loss`. [A later fix](last-batch-lost-with-its-parity.md) replaced that rule.
