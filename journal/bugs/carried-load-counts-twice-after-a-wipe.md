# A load that only a carrier has counts twice after a wipe

This is [a limit](../rows-that-count-twice.md).

**Found by** a tester, a model.

**How it showed.** A tablet handed an untimed log to a carrier, and was wiped. It synced with a plant, and loaded the grown log before the carrier had delivered. The old row counted twice.

**Cause.** The tablet and the plant hold the same bytes in these two histories:

1. The row was loaded and handed to a carrier. It must be left out.
2. The row was never loaded. It must be saved.

**Fix.** None was built. A refusal would have to last until every tablet of the fleet has synced since the wipe, which is never if one is lost. A record of hand-overs goes with the store.
So only the laws could mend this, by taking the two rows for copies. An untimed row would need a mark of its writer and of its file's text up to that row, and the laws would have to compare such rows without their times.

**Test.** `cases/reloads/carried_load_counts_twice_after_a_wipe.py` is marked as a limit.
