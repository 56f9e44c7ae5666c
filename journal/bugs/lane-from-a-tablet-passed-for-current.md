# An old lane from another tablet passed for current

**Found by** a model that tested `b026280d`.

**How it showed.** A tablet took a released part's lane from a colleague who had dropped it before its hold, and showed `released` with `stale: false`.

**Cause.** A part was stale only if the tablet had held it when it joined the list. A tablet with the whole history also made a list current, however long it had been offline.

**Fix.** The tablet writes down which parts a plant has served, under [one rule](../what-a-tablet-shows.md).

**Test.** `showing::a_lane_from_any_other_tablet_is_stale_until_a_plant_serves_it_also_across_a_restart` in the simulator.

**Cost.** A tablet that meets only other tablets shows every part that has joined its list as stale.
