# A wiped tablet of an early release passed `verify` and `backup`

**Found by** a model, as a tester of [the fix for a start](wipe-at-an-upgrade-passed-for-a-new-tablet.md).

**How it shows.** A tablet of `e3b2326` loses its store with an unsent failure. Before its next start, `verify` and `backup` exit with 0 on its folder. They fail on such a folder of `b026280d`.

**Cause.** The first two releases left no sign outside the store that a folder has run. A start also goes by the folder's own time. By the tester's reading, these two commands do not.

**Fix.** [Any folder with no store and no `first-start`](../accounting-for-an-archive.md) fails both.

**Test.** `a_tablet_that_has_lost_its_store_gives_no_empty_backup`.

**Cost.** An unused tablet of those two releases fails them too, until it has been started.
