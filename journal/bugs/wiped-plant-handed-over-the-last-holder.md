# A wiped plant helped to retire, revoke or replace the last holder

- **Found by:** A model that tested the first handovers. A developer found the same with a replacement.
- **How it showed:** Two of three plants had a hold. One was wiped, and the other was cut off and retired with no `--force`. The rest released the part.
- **Cause:** A plant in doubt passed for a witness once all plants had been heard, and "all" left out the one that was leaving. The roll call and a replacement's join did not look at doubt.
- **Fix:** Each handover needs half of the plants that are not in doubt. "All" includes entering and leaving plants.
- **Test:** Three tests `a_wiped_plant_does_not_help…` in the simulator, and two cases in `cases/members`.
- **Cost:** With one plant of three dead and another wiped or restored, `retire` needs `--force`, and says so.
