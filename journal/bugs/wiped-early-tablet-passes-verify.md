# A wiped tablet of an early release passes `verify` and `backup`

This is open.

**Found by** a model, as a tester of [the fix for a start](wipe-at-an-upgrade-passed-for-a-new-tablet.md).

**How it shows.** A tablet of `e3b2326` loses its store with an unsent failure. Before its next start, `verify` and `backup` exit with 0 on its folder. They fail on such a folder of `b026280d`.

**Cause.** The first two releases left no sign outside the store that a folder has run. A start also goes by the folder's own time. By the tester's reading, these two commands do not.

**Fix.** None was tried.

**Test.** `cases/known/wiped_tablet_of_an_early_release_passes_verify_and_backup.py` is expected to fail.
