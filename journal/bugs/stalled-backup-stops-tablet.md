# A stalled backup stops a tablet

The tester `reports`, a model, found it. A tablet recorded nothing while its backup's disk stalled.

**Cause.** The journal's copy was written under the journal's lock.

**Fix.** The records are taken under the lock, and written after it.

**Test.** `cases/backups/stalled_backup_stops_tablet.py`.

**Cost and notes.** The journal is in memory twice for longer.
