# A spare that an earlier release had enrolled founded a second fleet

- **Found by:** A model that tested the first handovers.
- **How it showed:** Started with no `--peer`, the spare released a part that three plants held.
- **Cause:** Enrolment marked the plants that must join, and earlier releases had marked none.
- **Fix:** Enrolment marks the first plant instead. Without that mark, or after a lost store, a plant that has never run founds nothing unasked.
- **Test:** `cases/members/spare_plant_founds_a_second_fleet.py`.
- **Cost:** A fleet that an earlier release enrolled, and that has never run, needs `--start-alone` once.
