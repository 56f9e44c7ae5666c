# History that could be shown to be invalid was deferred

**Found by** a model, as what [an earlier fix](api-leftovers.md) had left of P5.

**How it showed.** A tick named its parent at a far-off height, and was deferred for good. So was a shift if the parent came later, or lay inside a run. A pack of an unknown writer got 503 whatever else was wrong with it.

**Cause.** Only the ends of runs were searched, only at admission, and for a tick only near the claimed height. A pack with no known author was not read at all.

**Fix.** The survey of what is stuck reads the lane of each missing entry, and later the runs that join it. If it finds the id at another height, the store remembers that, and the next try refuses the suffix.
An unknown writer's pack is refused if its items are invalid, or if its writer agrees with a known one in 24 of 32 bytes.

**Test.** The simulator's `false_heights.rs`, and the store's `a_pack_of_an_unknown_writer_is_refused_for_any_fault_that_shows_without_its_enrolment`.

**Cost.** Each start reads a lane once for each survey that finds a new entry missing in it. An admission costs no more.

**What stays.** A false height whose entry never comes has the same bytes as a true one whose entry is late. It waits on the shelf, and the status lists it. Other history passes it, but not its writer's later packs.
A made-up writer's sound pack has the same bytes as that of a real one whose enrolment is late. It is not kept, and its sender gets 503 with the reason. Its file is not admitted, but `send` always writes the enrolment.
