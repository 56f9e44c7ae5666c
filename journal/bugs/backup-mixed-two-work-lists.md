# A backup mixed two work lists

**Found by** a model that tested f2223b22.

**How it showed.** A carrier dropped a part from its list and synced during a backup. The restored tablet followed both parts of an order, and showed it on only one.

**Cause.** If a suffix leaves the shelf during a backup, the copy gets all that the log has got since. It kept the list from its start.

**Fix.** The copy gets the list that was in force at its last view of the log.

**Test.** `cases/backups/backup_during_follow_shows_half_an_order.py`.

**Cost.** None.
