# A repaired machine counted beside its restored copy

- **Found by:** A model that tested b026280d.
- **How it showed:** A plant was restored elsewhere while its machine was off. The machine was switched on in a split, and each side was three of five.
- **Cause:** Only a plant that was linked to both processes noticed them.
- **Fix:** A plant in doubt takes a new disk number, and its doubt ends only once its witnesses know that number. A process with an older disk is in doubt again, and its echoes count for nothing.
- **Test:** `a_plant_that_has_been_restored_elsewhere…` in the simulator. An image of a whole disk takes no number, and `an_image_that_is_first_started_in_a_split…` is marked as failing.
- **Cost:** A doubt lasts one more round trip.
