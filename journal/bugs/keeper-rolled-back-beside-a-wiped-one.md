# A rolled-back keeper stood in for a wiped one

**Found by** a model that read the simulator's excuse for a rollback against the start's rule.

**How it showed.** Of the two keepers that had a hold, one was wiped and one was put back by a snapshot, as was the plant. A plant that was no keeper had the hold, and was down. The plant started without the hold.

**Cause.** [The earlier fix](keeper-rolled-back.md) doubted a restarted keeper only beside one that was silent, and not beside one that had lost its disk. The guarantees and the simulator excused the case, though a wipe leaves a trace.

**Fix.** A start does without any keeper's word only if no other keeper has restarted. Otherwise it hears every plant that it knows. The excuse now needs a snapshot at every keeper that had the order.

**Test.** `keepers::a_keeper_that_was_rolled_back_too_does_not_stand_in_for_a_wiped_one`.

**Cost.** After those three faults at once, a plant waits for a dead plant that is not its keeper.
