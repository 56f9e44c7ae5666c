# A tablet whose journal had been cut showed a clean status

**Found by** a model, as a tester.

**How it showed.** Another program cut a running tablet's journal short. The status showed no problem, though the patches were now only in memory. `verify` failed, and the next start reported them as lost.

**Cause.** The tablet noticed the cut, but only left a sign for its next start.

**Fix.** It writes the journal again from memory as soon as a status, a health check, a patch or a stop notices the cut. If that fails, as on a full disk, `disk_problem` says to sync before stopping, and `/health` fails. `unsent` counts from memory, and was always right.

**Test.** `cases/disk/cut_journal_shows_a_clean_status.py`.

**Cost.** One write of the journal for each cut. A tablet that is killed before it notices the cut still loses those patches.
