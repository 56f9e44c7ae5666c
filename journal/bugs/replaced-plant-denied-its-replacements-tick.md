# A replaced plant stood in for its replacement

- **Found by:** A model that tested 210a56ac. A developer found the same among keepers and eras.
- **How it showed:** With the replacement off and its forerunner on, plants adopted half of the replacement's order. The forerunner also counted as a keeper, whom no start would ask.
- **Cause:** These places went by a plant's name.
- **Fix:** Each leaves out a plant whose name a later enrolment has.
- **Test:** `cases/members/replaced_plant_denies_its_replacements_tick.py`, and `a_replaced_plant_keeps_no_copy…` in the simulator. The change to eras has no test of its own.
- **Cost:** None.
