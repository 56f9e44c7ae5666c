# A plant with no link restarted for each era of another plant

A model found it as a tester. Two plants with no link shared their archives. The idle one started again six times in 5 s, and calls to it failed meanwhile.

**Cause.** A plant leapt to any era that no plant could give it. That rule is older than merging, which brings the same history with no restart.

**Fix.** A ready plant merges the eras of plants that it does not count. It leaps only if it is far behind, its floor is on a rival line, or the merge is refused.

**Test.** The simulator's `a_plant_with_no_link_takes_another_plants_eras_with_no_restart`. The cost is that such eras pass through its log.
