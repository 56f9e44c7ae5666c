# Of two clones, the one with a missing cause was never asked for it

**Found by** seed 14049454 of the simulator, with `--theme clones`. The tester `known`, a model, traced it.

**How it showed.** Two clones of a tablet handed over the same deferred shift at once. Both syncs succeeded, but the plant did not save the
cause, which one of them had.

**Cause.** The plant noted whom it had asked by writer. The clone with a work list was asked first, and the one that follows everything then
counted as asked.

**Fix.** It is noted for each start of a tablet.

**Test.** `each_of_two_clones_that_sync_at_once_is_asked_for_a_missing_cause`, in the simulator's `clones.rs`. A first version passed without
the fix: the second clone's turn comes late only if its chains must be compared.

**Cost.** None.
