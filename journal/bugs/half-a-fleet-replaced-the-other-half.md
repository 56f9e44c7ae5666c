# A wiped plant gave replaced plants a majority again

- **Found by:** A model that tested 210a56ac.
- **How it showed:** Two of four plants were cut off and replaced. One of the other two was wiped, reached only the old pair, and released over a hold that all four counting plants had.
- **Cause:** A handover needed only half of the plants. Without the wiped one, the other half was enough to end its doubt.
- **Fix:** Over half must have saved the change, unless the fleet has two plants.
- **Test:** `cases/members/wiped_plant_revives_replaced_plants.py`.
- **Cost:** After half of a fleet is revoked or lost at once, replacements count only after `retire --force`. The manual asked for that already.
