# A dropped order had no age

**Found by** a model that tested b026280d.

**How it showed.** A plant dropped a rework order and a recall's end. A tablet then synced and loaded good values that were dated after those orders. The values were void or early, and the releases were rejected.

**Cause.** The plant looked for each order in its log alone, and gave no age for one that it did not find. The tablet then dated the order at its own sync.

**Fix.** A plant remembers where it logged its last 65,536 such orders at least, so those keep both bounds of their ages. It looks for any other in the archive. One that is there is as old as the last order below the floor, or as this start.
A lower bound for every order that the log lacks would have been wrong: the tablet may have had a newer order from another plant.

**Test.** `a_dropped_order_keeps_its_age_though_a_later_one_was_dropped_with_it` and the next, in the simulator's `ages.rs`.

**Cost.** Up to 5 MiB at a plant, and one insertion for each such order. A sync may wait half a second for an archive that does not answer.
