# A lane of a tablet's own patches can lack its half of an order

**Found by** a tester, a model, as a lead from reading. The case then showed it.

**How it shows.** One order holds A and B. A tablet fetches it for A, records a value on B, and changes to following everything while offline. It reads A as held and B as in work. Such a lane has no order, so it never reads as released.

**Cause.** A lane with only the tablet's own patches is not [withheld](whole-tablet-shows-half-an-order.md), and a list that has grown shows it too.

**Fix.** A fetched run does not say where else its order writes, so the tablet holds the same bytes whether the order held A alone or both parts. It now waits in both cases,
on a list and when it follows everything. A tablet that shows no other writer's history on its list has nothing to halve, and does not wait.

**Cost.** A part that an inspector adds to the list offline has no status until the next sync. To refuse a whole listing for that, as the longer wait does, would take the first page from
nearly every such tablet. So a listing leaves the part out and names it.

**Test.** `between_tablets::joined_parts::a_part_that_joins_with_only_the_tablets_own_patches_waits_until_it_is_served`. The simulator's check of halves no longer excuses such a lane.
