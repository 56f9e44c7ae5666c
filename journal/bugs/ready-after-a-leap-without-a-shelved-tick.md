# A plant was ready without a tick that its keeper had shelved beyond a gap

Seed 7702642 of the simulator's theme `eras` found it, at `99f11e50`. A keeper was put back to a state with a plant's ticks 1 and 2 in its log, and tick 5 on its shelf.
The plant was wiped, got ticks 3 and 4 from an era, and was ready 35 ms later. So it answered without an order that it had acknowledged, although that order could be had.

**Cause.** A keeper offered a start only the ticks that went on from the keeper's own log. It took one beyond a gap for one that was never acknowledged. But the start may have
the ticks of the gap. The leap was incidental: an old disk or a third plant does the same, and the test has no archive.

**Fix.** The keeper also lists the ticks beyond a gap among its stuck suffixes. A start copies all of those before it has heard the keeper, and admits them if it can. If the keeper admits such a tick
between listing it and being asked for it, the start opens the link again.

**What else was weighed.** Handing those ticks over like the others makes a start wait until they are admitted, which is for ever if the gap is lost.

**Test.** `keepers::a_start_fetches_its_tick_from_beyond_a_gap_on_a_keepers_shelf`. Each half of the fix has a planted fault.
