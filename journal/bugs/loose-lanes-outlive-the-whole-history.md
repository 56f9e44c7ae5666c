# A tablet keeps loose lanes after it gives up the whole history

This is open. Nothing is lost, but the status lists them as deferred and they take room.

**Found by** a tester, a model, in seed 30016 of the runs that check the promises.

**Cause.** Loose lanes leave the shelf when the log has their entries. A tablet with a list never fetches those of other parts.

**Test.** `cases/known/loose_lanes_outlive_the_whole_history.py`. It fails in about one run of three, probably when the tablet lets the shift go before it has fetched its lanes.

**Not tried.** They may be the last copy of a run, so they cannot just be dropped. The tablet would have to name their seals to a plant, as it does for [former lanes](../former-lanes.md), and hear that two plants have those.
