# A copy of the fleet's folder enrolled a second founder

- **Found by:** A model that tested the operator's guide.
- **How it showed:** The folder was copied just after `init`, and put back later. The next plant founded a fleet of its own when started with no `--peer`, and released over a hold.
- **Cause:** A plant was taken for the first if the folder listed no other.
- **Fix:** `init` leaves the mark that tells a folder from its copies. A copy enrols no founder. Nor does its successor, which a tester found that the first fix had missed.
- **Test:** `cases/members/plant_of_a_restored_root_founds_a_second_fleet.py`.
- **Cost:** If the folder is moved to another disk before any plant is enrolled, one plant needs `--start-alone` once.
- **Later:** Two kinds of copy still passed for the original, and [the mark was replaced](first-plant-founded-a-second-fleet.md).
