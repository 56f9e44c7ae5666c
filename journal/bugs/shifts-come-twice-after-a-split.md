# After a split, a plant can be sent a third more than its backlog

**Not fixed.** It costs bytes and time, and no answer.

**Found by** the simulator's `mates_get_a_backlog_once_though_its_ticks_build_on_shifts_that_their_hub_gets_meanwhile`, when [handovers](../handovers.md) changed its timing.

**How it shows.** Some plants of a site get 131 to 164% of the log, where the test allows 110%. Before handovers, six of the seeds 1 to 8 failed, and the test's own seed was one of the two that passed. With them all eight fail.

**Cause.** Not found. The streams ask for each seal about once, and the excess is close to the size of all the shifts. So those probably come a second time by their routes.

**Test.** That test, with the same limit and workload. It now plays four seeds, and is marked as expected to fail. A model that reviewed this found that any excess would pass, so over 170% still fails CI.
