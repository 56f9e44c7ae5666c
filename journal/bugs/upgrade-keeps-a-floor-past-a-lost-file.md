# An upgrade kept a floor that had been raised past a lost file

A model found it as a developer, by reading. Release `b026280d` moved a plant's floor up to the first log file that was left. The next release trusted that floor, so it reported no loss and never fetched the history again.

**Fix.** That release changed only the floor's position, and kept its digest. So the first batch above such a floor does not follow from that digest. A plant checks this at its first start after the upgrade,
and puts the floor back below its first file. Recovery then finds the loss as it does any other. A floor in a store that never dropped anything goes back to the start.

**Test.** `cases/upgrade/floor_past_a_lost_file_is_taken_back.py`. The cost is one read of a batch.

**Left.** A tablet that had let go of history is not checked.
