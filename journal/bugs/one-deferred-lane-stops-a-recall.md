# One deferred lane stopped a recall

**Found by** the tester `orders`, a model.

**How it showed.** A tablet kept logging on a part with a missing cause. None of 200 other parts got its void for as long as that went on.

**Cause.** An order waits while a lane of it has too many deferred suffixes to judge. The sweep's order has up to 64 lanes, and there is one at a
time.

**Fix.** A plant's voids wait for no history, since none can change their receipt. If their order fails for any reason, its lanes are set aside, and
each gets an order of its own when no other lane is owed one.

**Test.** `a_lane_with_much_deferred_history_holds_up_no_voids` and `a_lane_whose_voids_cannot_be_written_holds_up_no_other_and_is_not_forgotten`, in
the runtime's `gauges.rs`.

**Cost.** The sweep's note has a new form, so an upgraded plant looks once more at the lanes of each past recall.
