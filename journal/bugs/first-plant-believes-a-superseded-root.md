# A first plant goes by a fleet's folder that has a successor (open)

- **Found by:** A model that tested [the founding](first-plant-founded-a-second-fleet.md).
- **How it showed:** After `init --succeed`, the successor's three plants were founded with `--start-alone`. The first enrolled plant then started with no `--peer`, and released over their hold.
- **Cause:** It asks only whether its folder lists later plants, and not whether that list is whole.
- **Fix:** None was tried, for lack of time. It could wait to meet a plant whenever the folder is readable and does not list all.
- **Test:** `cases/members/first_plant_reads_a_superseded_root_and_founds.py`, marked.
