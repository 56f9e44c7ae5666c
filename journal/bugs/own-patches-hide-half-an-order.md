# A lane of a tablet's own patches can lack its half of an order

This bug is open.

**Found by** a tester, a model, as a lead from reading. The case then showed it.

**How it shows.** One order holds A and B. A tablet fetches it for A, records a value on B, and changes to following everything while offline. It reads A as held and B as in work. Such a lane has no order, so it never reads as released.

**Cause.** A lane with only the tablet's own patches is not [withheld](whole-tablet-shows-half-an-order.md), and a list that has grown shows it too.

**Why it stays.** A fetched run does not say where else its order writes. So the tablet holds the same bytes whether the order held A alone or both parts.
It could wait in both cases. But it would then show no new part that it has worked on until its next sync, and nearly every tablet has fetched some run. That is a change of design, and was not tried.

**Test.** `cases/starts/own_patches_hide_half_an_order.py`, which is expected to fail.
