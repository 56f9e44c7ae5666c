# A tablet let go on the word of plants that were cut off, or had forgotten a site

**Found by** a model that tested `b026280d`.

**How it showed.** Two cut-off plants of six assured a tablet and were wiped, so a crack was nowhere. Two plants that had forgotten the other site did the same.

**Cause.** A plant had only to be ready and to count. A carrier did not ask for an assurance at all, and an assurance outlasted the revocation of those that gave it.

**Fix.** The plant must be in touch with a majority. The tablet names every plant that it has heard of, and the plant must know each. A carrier asks in the same way before it drops a shift. After a revocation, the tablet asks about its whole log again.

**Test.** `budgets::trust`, in the simulator.

**Cost.** A sync in which a carrier drops shifts has one more round trip, with 34 bytes for each plant. Tablets at a cut-off site free no room.
