# After a split, a keeper was sent a third more than its backlog

**Found by** the simulator's `mates_get_a_backlog_once_though_its_ticks_build_on_shifts_that_their_hub_gets_meanwhile`, when [handovers](../handovers.md) changed its timing. A model traced it.

**How it showed.** Some plants of a site got 131 to 164% of the log, where the test allows 110%. Before handovers, six of the seeds 1 to 8 failed, and the test's own seed was one of the two that passed. With them all eight failed.
It cost bytes and time, and no answer.

**Cause.** As a link opens, a writer asks its keeper about its last tick. In the trace, that question came 24 ms before the comparison showed that the keeper lagged.
So the keeper pulled all 1,200 ticks of that one chain, could admit none without the other chains, and got them again in the stream.

The first guess was that the shifts came twice, since the excess was close to their size. The trace of the first seed has no route of a shift.

**Fix.** If the tick is more than `lag_ticks` ahead, the keeper takes it as only heard of. The comparison then has `spare_ms` to begin the stream, and the writer is still owed its answer.
That alone left one plant of 16 at 132%. Its writer had asked about an early tick, and a pull ran to the end of its chain. So while a link is first compared, or shows a backlog, a pull of that peer's own chain ends at the tick that was asked about.

**Test.** That test, with the same limit and workload, on four seeds. Without the fix, 10 of its 16 plants get over 130%.

**Cost.** If no comparison ends in time, a keeper that is over 4,000 ticks behind one writer begins to fetch 0.4 s later.
