# A wipe at an upgrade passed for a new tablet

**Found by** a tester, a model.

**How it showed.** A tablet of one of the first two releases was wiped and upgraded. Before a sync it loaded a grown log, whose old rows then counted twice.

**Cause.** Those releases left no file outside the store, so the wiped folder had the same files as an unused one.

**Fix.** Removing the store changes the folder's own time. A start takes a folder with no store and no `first-start` to have run, if it was changed after its enrolment.

**Test.** `cases/reloads/wipe_at_an_upgrade_passes_for_a_new_tablet.py`, which also loads a file offline at an unused tablet.

**Cost.** An unused tablet of an earlier release needs one sync before some loads, if a file was added to its folder.

**What stays.** If the wiped folder is copied or given another owner before its first start, its times too are those of an unused one. Refusing both would keep each spare tablet from loading offline.
