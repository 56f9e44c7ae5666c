# A backup from before a rebuild undoes a forced retirement

- **Found by:** A model that tested [the fix for such backups](backup-from-before-a-rebuild-stops-releases.md).
- **How it showed:** Every plant was restored, one from before a rebuild. Releases waited, and `retire --force` of the gone plants exited 0 and changed nothing. In one run, `revoke --allow-stale` of those ended the wait.
- **Cause:** Not traced. By reading, a plant in doubt does not set the old list aside, and a forced retirement copies only the longest list, which lacks the plants enrolled since.
- **Fix:** [A restored plant forgets who counts](../founding.md), and `found --force` begins a new list.
- **Test:** `cases/members/backup_from_before_a_rebuild_undoes_a_forced_retirement.py`.
