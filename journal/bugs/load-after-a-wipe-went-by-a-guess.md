# A load after a wipe or a restore went by a guess

**Found by** models, as testers and as a developer.

**How it showed.** A wiped or restored tablet loaded a file before it had its earlier loads back. `--replace` did not bring back a failure, and the part was released. A repeated
replacement withdrew a later one. Old rows of a grown or corrected file counted twice. For a part that the tablet did not follow, a sync did not help.

**Cause.** The tablet compared the file with what it held, and took that for all that it had loaded.

**Fix.** It refuses a load that depends on what it may have lost. A sync fetches the lanes of its lost loads, and ends the refusal. See [the design](../forgotten-loads.md).

**Test.** The simulator's `forgetting` tests, `cases/reloads/`, and `cases/upgrade/sheet_counts_once_across_an_upgrade.py`.

**Cost.** Some loads wait for a sync, and each sync of such a tablet has one more question.
