# A tablet that could not fetch said that it was level

**Found by** the tester `t-recall`, a model.

**How it showed.** A linked tablet with a full disk read a held part as released, and its status said `level`. Its page was green with no notice, and so was that of a tablet whose plant was catching up.

**Cause.** `level` spoke only of the exchange that opened the link, and the page looked only at `connected`.

**Fix.** `level` is false while the last fetch of the list has failed, or a whole-history tablet's disk takes no packs. The page has a notice unless the tablet is level with a plant.

**Test.** `a_tablet_is_not_level_while_it_cannot_save_what_its_plant_has`, in the simulator's `delivery.rs`, and `cases/clients/page_is_green_at_a_tablet_that_cannot_fetch.py`, which is run by hand.

**Cost.** None.
