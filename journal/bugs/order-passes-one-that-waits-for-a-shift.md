# An order passed one that waited for a shift

The tester `orders`, a model, found it. A `revise` passed a release that waited for a spreading shift, and the part ended released at the new revision.

**Cause.** The same as in [a waiting release was passed](waiting-release-is-passed.md), in the other side queue.

**Fix.** The same: the order is parked in its line.

**Test.** `lines::orders_that_wait_for_a_shift_keep_their_turn_and_none_passes_them`.

**Cost.** As there.
