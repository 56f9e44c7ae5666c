# A backup from before a rebuild stopped releases

- **Found by:** A model that followed the operator's guide in random order.
- **How it showed:** A fleet was rebuilt from its archives, and one plant was later restored from an older backup. Releases stopped there and at another plant.
- **Cause:** A forced retirement sets aside the lists that its plant knows, and a wiped plant knows none. The backup brought the old list back in force, with half of its plants gone.
- **Fix:** A counting plant sets aside an unknown list that a restored member brings, if each plant of that list counts in its own or has left it. A plant that was forced out can still dispute that.
- **Test:** `a_backup_from_before_a_rebuild_stops_no_release` and the test after it in the simulator, and `cases/members/backup_from_before_a_rebuild_stops_releases.py`.
- **Cost:** None. If the old list has a plant that nobody has retired, releases still reckon with that plant.
