# A frontier named half of an order

**Found by** a tester, a model, on the day that tablets began to [withhold parts](whole-tablet-shows-half-an-order.md). The listing was a tester's lead, which a scripted simulation then showed.

**How it showed.** A tablet had a hold on one of an order's two parts, and withheld the other. It named its frontier. After the wait, that frontier showed the first part as an escape and the second as released.
A listing that began in the wait did the same on its next page: an assembly read plainly released, though its component was in that order.

**Cause.** A frontier and a listing's `next` name what a node holds. Whether a part was withheld was asked only at the time of the read.

**Fix.** Such a frontier names the old list as `only`, and no node reads or exports another part at it. As a component, another part counts as not held. `twinlaw frontier` warns of that. A listing that began in a wait goes on only while the history hash is the same, as one with unsealed patches does.

**What failed.** The first fix refused every read at such a frontier. An older test rightly reads a part of the old list there.

**Not chosen.** The tablet could refuse to name a frontier. But with no link, `send --after` that frontier is how it asks for the packs that end its wait.

**Test.** `cases/orders/frontier_names_half_an_order.py`. In the simulator's `delivery/between_tablets.rs`: `no_node_reads_a_withheld_part_at_a_frontier_from_that_time` and `a_withheld_component_is_not_shown_later_by_a_listing_or_a_frontier_from_that_time`.

**Cost.** The frontier has one more field, as long as the old list. One that an earlier release wrote lacks it, and reads as before, even if it names half of an order.
