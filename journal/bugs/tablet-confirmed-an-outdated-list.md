# A tablet, or an earlier release's backup, confirmed an outdated list of plants

- **Found by:** Models that tested [the first fix](restored-founder-released-alone.md).
- **How it showed:** A founder was restored to when it was alone, and was cut off. It released over the fleet's hold once an idle or a reading tablet had synced, and at once if an earlier release had made the backup.
- **Cause:** Two guesses. A tablet's list was taken for the present one, though no join waits for a tablet. And a roster in an earlier form was taken for current, though every release has kept the notes that tell a copy.
- **Fix:** A tablet's word counts only if the plant can also read the original fleet's folder, and each plant in there counts or has left for good. That folder is all that tells a restored fleet of one
  from a founder whose fleet grew. With no folder, or with a copy, the plant waits for an operator. An earlier release's backup is doubted like any other, and so is the list that a lone plant begins if its backup has none.
- **Test:** `restored_founder_believes_an_idle_tablet.py`, `restored_founder_believes_a_reading_tablet.py` and `earlier_backup_of_a_founder_releases_alone.py` in `cases/members`, and `a_tablet_that_has_been_idle…` in the simulator.
- **Cost:** After a restore or a move of every plant, releases and `revoke` wait for one start with `--start-alone` if the fleet's folder is offline, has a retired or unused plant, or is an earlier release's.
  `upgrading_a_fleet.rs` and a fleet run from a prepared folder have only copies, and now give that option. The runners of `faults` and `promises` give it if every plant was restored and the status asks for it.
- **Tried first:** Believing no tablet at all. A restored fleet of one then always needed an operator, which broke two earlier cases.
- **Still open:** Plants that a copy of the fleet's folder enrolled while the original stayed in its place, if the first tablet to sync has not heard of them either.
  All three then have the bytes of a fleet of one plant, and a refusal is the first try above. `restored_founder_misses_plants_of_a_copied_root.py` is marked as failing.
- **Since then:** No tablet is asked any more. See [founding](../founding.md), which replaced the simulator's tests of that.
