# Waiting dispositions swapped

The tester `orders`, a model, found it. A use-as-is and a later rework both waited for a shift, and were judged the other way round.

**Cause.** Waiting orders came back in the order of their timers.

**Fix.** Only the first of a line is ever judged, as in [a waiting release was passed](waiting-release-is-passed.md).

**Test.** `lines::orders_that_wait_for_a_shift_keep_their_turn_and_none_passes_them`, with four gaps between the orders.

**Cost.** As there.
