# A frontier named half of an order

**Found by** a tester, a model, on the day that tablets began to [withhold parts](whole-tablet-shows-half-an-order.md). The listing was a tester's lead, which a scripted simulation then showed.

**How it showed.** A tablet had a hold on one of an order's two parts, and withheld the other. It named its frontier. After the wait, that frontier showed the first part as an escape and the second as released.
A listing that began in the wait did the same on its next page: an assembly read plainly released, though its component was in that order.

**Cause.** A frontier and a listing's `next` name what a node holds. Whether a part was withheld was asked only at the time of the read.

**Fix.** Such a frontier says `withheld`, and no node reads or exports at it. `twinlaw frontier` warns of that. A listing that began in a wait goes on only while the history hash is the same, as one with unsealed patches does.

**Not chosen.** The tablet could refuse to name a frontier. But with no link, `send --after` that frontier is how it asks for the packs that end its wait.

**Test.** `cases/starts/frontier_names_half_an_order.py`. In the simulator's `delivery/between_tablets.rs`: `no_node_reads_at_a_frontier_that_was_named_while_parts_were_withheld` and `a_listing_that_began_while_parts_were_withheld_does_not_go_on_to_show_them_as_they_were`.

**Cost.** The parts of the old list cannot be read at that frontier either. Their bases still serve. The frontier has one more field. One that an earlier release wrote lacks it, and reads as before, even if it names half of an order.
