# A backup from before a rebuild stops releases (open)

- **Found by:** A model that followed the operator's guide in random order.
- **How it showed:** A fleet was rebuilt from its archives, and one plant was later restored from an older backup. Releases stopped there and at another plant.
- **Likely cause:** The backup brings back the list from before the rebuild. No retirement has reached that list, and half of its plants are gone.
- **Fix:** None yet. Repeating `retire --force` ends the wait.
- **Test:** `cases/members/backup_from_before_a_rebuild_stops_releases.py`, which is marked as failing.
