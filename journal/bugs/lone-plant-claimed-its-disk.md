# A lone plant on a full disk did not start after a repair

- **Found by:** A model, as developer, and the simulator.
- **How it showed:** The plant waited for ever to save its roster. In seed 61000255 of `clones`, three processes of a lone plant never stopped talking.
- **Cause:** Disk numbers were new, and a plant took one even with no other plant to witness that.
- **Fix:** A plant that alone counts takes no number.
- **Test:** `cases/disk/full_plant_without_its_index.py`.
- **Cost:** None.
