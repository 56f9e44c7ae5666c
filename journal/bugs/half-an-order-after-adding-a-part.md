# A tablet took an old lane for a part that had joined its list

**Found by** the tester `t-carry`, a model.

**How it showed.** A tablet had an order's hold on one part, added the order's other part to its list, and synced with a tablet that had not met a plant
since before the order. It read the added part as released. If the other tablet followed everything, the first then passed that half on to a third.

**Cause.** Only the answering tablet's runs were doubted. Nothing asked whether the asker's own runs had more in the added lane. And any answer from a
whole-history tablet closed the list, however far behind that tablet was.

**Fix.** A tablet whose list is not closed names its own doubted runs when it asks a tablet. One that lacks any of them refuses, if it follows everything
or has runs to send for the list.

**Test.** `a_part_that_joins_a_list_is_not_taken_from_a_tablet_that_is_behind`, in the simulator's `delivery/between_tablets.rs`.

**Cost.** Such a sync gets 503, and brings no lanes, until a plant has been met. Until then each request to a tablet reads the list's lanes and names their
fetched runs. A new field in the request.

**Left.** The same with a plant is [a bug of its own](half-an-order-from-a-plant-that-is-behind.md).
