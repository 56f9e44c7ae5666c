# A part that was owed 33,000 voids stopped the sweep

**Found by** the tester `orders`, a model.

**How it showed.** After 33,000 recalls, one part with a value from each gauge got no void, and nor did any later part.

**Cause.** All of a lane's voids went into one order, which passed the limit on a run. The sweep also held each value against every recall, and
searched the catalogue once for each.

**Fix.** An order has at most 64 voids. A lane that is owed more is set aside, and gets orders of 1,024 when no other lane is owed any. Recalls are
found by their gauge, and one pass over the catalogue serves all new ones.

**Test.** `a_lane_that_is_owed_many_voids_gets_them_in_several_orders_after_other_lanes`, in the runtime's `gauges.rs`.

**Cost.** None.

**What did not work.** At first the large lane only took turns within its batch. The log was not searched further until that batch was done, so the
script still failed.
