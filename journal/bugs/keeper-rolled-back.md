# A plant and its keeper were both rolled back

**Found by** the tester `known`, a model.

**How it showed.** Beside a dead keeper that had a hold, the plant started on the word of another whose disk had been put back too, and released the part.

**Cause.** A start may do without one keeper. It took the others' notes for proof that they had lost nothing, but a snapshot brings the note back with the disk.

**Fix.** A hello also says whether the keeper has held all of the plant's ticks since the keeper last started. A start does without a keeper only if all others say that.

**Test.** `keepers::a_keeper_that_was_rolled_back_too_does_not_stand_in_for_a_dead_one`, and `plants_restart_in_turn_beside_a_dead_one` for what must still work.

**Cost.** Plants that restart together, as after a power cut, wait for a dead keeper until it returns or is retired. The test of a cold start without one plant of four now demands that wait, that the status names the plant and `retire`, and that `retire` ends it. The fault checker excuses that one wait.

**What else was tried.** Asking that the keeper be ready is not enough, since it can become ready through its own keepers without this plant's ticks. Waiting for the whole fleet whenever two keepers have restarted would make every site's power cut wait for any dead plant. With all keepers heard, two snapshots are two lost copies, so the start goes on.

**Why the wait is needed.** A second model checked this. P has the keepers A, B and D.

1. The power fails everywhere. P, A and B start again on their own disks, and D is dead. Nothing is missing.
2. At that same moment only B loses power, and snapshots are taken of P and A. P then confirms a hold with copies at A and D. D dies. P and A are put back to the snapshots, and P, A and B start.

The three disks, and so all messages, are the same in both. In the second, a P that starts releases a part past a confirmed hold, while D's disk still has it.
Demanding B's copy too would end the doubt, but then one dead plant would cost every receipt its copies. So P waits, for D or for `retire`.
