# An old statement replaced a lane's later heads

**Found by** the simulator. The tester `known`, a model, traced it.

**How it showed.** A sync succeeded, and left the plant without an order that only the tablet had, in a lane that it had dropped.

**Cause.** The plant kept one set of stated heads for each lane, on the belief that later statements have later heads. A statement from the tablet's
earlier list came last.

**Fix.** Stated heads are merged, and never replaced.

**Test.** `a_stale_statement_does_not_replace_later_heads`, in `held/ahead.rs`. The order of messages that the seed drew is not scripted in the
simulator.

**Cost.** None.
