# What a revoked plant had saved counted as delivered

**Found by** a model, as a lead. Its fixer reproduced it.

**How it showed.** After a sync with a revoked plant, a tablet's `unsent` was 0, though no other plant would ever get its patches. And a plant that had been told of its revocation took orders again after a restart.

**Cause.** A plant that is not ready still saves what tablets bring. A tablet's marks did not say which plant they were from. What a plant had been told was only in memory.

**Fix.** A plant that knows of its revocation ends its links to tablets, and says why. A tablet notes the plant that last saved each chain, and drops those marks when it hears that this plant is revoked.
A plant saves who told it, and believes that after a start unless it holds the teller's own revocation.

**Test.** The simulator's `delivery/revoked.rs`. Each of its tests failed before.

**Cost.** After such a revocation `unsent` may count what an earlier plant has too, until the next sync.

**Later.** A tester found that an earlier release's marks name no plant, so they outlived the revocation. Now the revocation of any writer that may be a plant drops them, until the tablet's next sync. A first try looked for the plant's enrolment, which a tablet may lack. The test is `cases/upgrade/revoked_plants_copy_counts_as_sent.py`.
