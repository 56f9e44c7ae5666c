# A tablet forgot where a plant was, once that plant had called it

**Found by** the simulator, in seeds 920027190, 920042927 and 920081510 at 2126f17f.

**How it showed.** In a fleet of two plants, a tablet was cut off from its `--peer`. It never dialled the other plant, and the check `fallback` failed.

**Cause.** A plant's list of the fleet names the plant itself with no address, and the tablet fills in the address that it dialled. In each seed the other plant had begun a sync with the tablet.
The tablet had dialled nothing, so it dropped that plant from the list, and the new list replaced one that had the address.

**Fix.** The sender of a list keeps the address that the earlier list had for it.

**Test.** `a_tablet_still_knows_where_a_plant_is_after_that_plant_has_called_it`, in `crates/sim/tests/sim/reach.rs`.
