# A plant's file left out deferred packs with no runs

**Found by** a model, as a lead from reading. It came in with [the fix for a plant's file](plants-file-leaves-out-deferred.md).

**How it showed.** A plant had deferred a revocation, or a pack with no runs in the middle of a tablet's chain. Its file went to the plant that had the cause. The revocation did not arrive, and the shifts after the pack had a gap.

**Cause.** A suffix was taken for adopted if the log had all its entries. That is true of one with none.

**Fix.** Suffixes that follow each other on the shelf are left out together or not at all. They are left out only if they have entries, the log has them all, and none brings the photo of a repeated call.

**Test.** `a_plants_file_has_a_deferred_pack_with_no_runs` and `a_plants_file_has_a_deferred_pack_with_nothing_new_if_a_shift_follows_it`, in the simulator's `delivery/files.rs`.

**Cost.** `send` reads a plant's shelf twice. A pack with no runs whose cause is gone is in every file, and fails the first `receive` at each site.
