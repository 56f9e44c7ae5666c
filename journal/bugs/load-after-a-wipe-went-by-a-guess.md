# A load after a wipe or a restore went by a guess

**Found by** models, as testers and as a developer.

**How it showed.** A wiped or restored tablet loaded a file before it had its earlier loads back. `--replace` did not bring back a failure, and the part was released. A repeated
replacement withdrew a later one. Old rows of a grown or corrected file counted twice. For a part that the tablet did not follow, a sync did not help.

**Cause.** The tablet compared the file with what it held, and took that for all that it had loaded.

**Fix.** It refuses a load that depends on what it may have lost. A sync fetches the lanes of its lost loads, and ends the refusal. See [the design](../forgotten-loads.md).

**Test.** The simulator's `forgetting` tests, `cases/reloads/`, and `cases/upgrade/sheet_counts_once_across_an_upgrade.py`.

**Cost.** Some loads wait for a sync, and each sync of such a tablet has one more question.

**What stays.** The design lists most of it. A second tester, a model, found two more, which are marked in `cases/known/`.

- A wiped tablet has no plans, so it cannot see that a row fails one. It takes such a row if that is timed, though it may be a withdrawn row's copy. A refusal would flag nothing either, and would keep a
  new failure from its part. For the same reason, a refused row that fails only its plan stops no part until the file is loaded.
- The first two releases left no sign outside the store that a folder has run. Once wiped, their folders look like a new tablet that an earlier release enrolled. Refusing both kept the new tablet from loading offline.
