# New plants counted before they had caught up

**Found by** a model that tested b026280d.

**How it showed.** Four plants joined three over a slow line with `--start-alone`, and released a part that all three held.

**Cause.** Being ready was taken for having caught up.

**Fix.** A join is [a handover](../handovers.md).

**Test.** `plants_that_were_started_alone_count_only_once_they_have_caught_up`

**Cost.** A join takes one more round trip.
