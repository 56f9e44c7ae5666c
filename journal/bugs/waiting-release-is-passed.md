# A waiting release was passed

The tester `plants`, a model, found it. A release of revision A waited for touch. A later `revise` passed it, and the part ended released at revision B.

**Cause.** A waiting order left the queue for one of two side queues, and came back last.

**Fix.** It is parked at its place in its parts' lines, and the side queues only say when to wake it. A tick also leaves undecided whatever follows a waiting order on the same part. A plant's own voids and holds stand in no line, so that one blocked part cannot stop a recall.

**Test.** `lines::no_order_passes_a_release_that_waits_to_be_in_touch`, and the queue's seeded test, which now parks orders too.

**Cost.** An order, even a hold or a `clear`, waits behind an earlier one about its part: up to 30 s, or 330 s behind one that waits for a spreading shift. Large orders about one part are loaded one after another. Four tests of ticks and one of `clear` demanded that such an order pass. They now check the same verdicts with the orders apart or the other way round.

In a split of the reference fleet, over 1% of the other orders then waited 21 to 28 s. So a plant that is out of touch now refuses a release once another kind of order has waited 1 s behind it.

**What else was tried.** Two faults of the first design were found by reading. Large orders behind a parked one could take all the room for loading, so that the parked one could never be judged again. And orders behind it counted as load, so that the plant would have refused unrelated ones as busy.
