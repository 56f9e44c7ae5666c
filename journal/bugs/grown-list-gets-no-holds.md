# A tablet whose list had grown heard of no holds

**Found by** the simulator's check of convergence, in about one seed of 700. It came in with [the fix for half an order](half-an-order-from-a-plant-that-is-behind.md).

**How it showed.** A tablet had fetched a run that its plant lacked, and then added a part to its list. The plant served it nothing, so it missed new holds on the parts that it had long followed.
If the run was stranded, that lasted until an operator acted.

**Cause.** The plant refused the whole list, though only the parts that had joined could be older than that run.

**Fix.** The tablet keeps on its disk which parts were on its list before. After such a refusal it asks for just those, and the sync then fails as before. That fetch runs alone, so that any
answer for the whole list is judged by what it brought. It asks for no lanes of carried suffixes, since one may be a part that has joined.

**Test.** `a_plant_that_refuses_a_grown_list_serves_the_parts_that_were_on_it_before` and `a_plant_that_lacks_what_came_for_the_older_parts_does_not_serve_a_part_that_has_joined`, in the simulator's
`delivery/between_tablets.rs`. No scripted test has two fetches at once.

**Cost.** A second request at each refused try, for which other peers' fetches wait. The file `work-list-joined` has the older parts too. An order on an older part and on one that has joined
shows in the older part alone, as does any order from before the list grew. The other part is unknown there, or has a warning.

**Also tried, or left.** A plant could leave those lanes out of its answer, but a download that broke off would then be resumed for other lanes than it began with.

**Later.** All the parts that had joined waited, even if the run's tick wrote to none of them. A plant now looks for that tick or shift on its shelf, and names the parts that it writes to. It serves the whole list if the tablet has all of those.
The tests are `a_part_that_joins_a_list_is_served_if_a_shift_that_the_plant_has_deferred_has_nothing_more_for_it` and `only_the_parts_that_a_deferred_shift_writes_to_wait`. Each refused try reads those suffixes again.

Handing the plant the run does not help: it has it already, as a loose lane, and cannot read it. The plant [now adds the rest of a deferred shift](joined-part-waits-for-a-deferred-shift.md) where it can. Two waits stay, which [the guarantees](../../spec/assumptions.md#lost-causes) give.
`cases/stranded/joined_part_waits_for_an_operator.py` shows one. Seeded runs play the operator only for those two, and count it as an excuse, after they have checked that all other parts were served.
