# An earlier release's backup of an idle lone plant never counted

- **Found by:** A model that tested the fix for spare plants.
- **How it showed:** The restored plant released nothing until it was started alone.
- **Cause:** With no history and no roster, it passed for a spare that had never run.
- **Fix:** A store that came from a backup has run.
- **Test:** `cases/upgrade/idle_lone_backup_awaits_an_operator.py`. Such a plant now counts only after [`found --force`](../founding.md).
- **Cost:** None.
