# A withdrawal takes a user's own sample `max`

**Found by** a tester, a model, as a lead.

**How it shows.** A value is followed at once by another of its characteristic, gauge and time, whose sample is `min`, `max`, `to` or `overall`. The withdrawal of the first takes both.
It is open: `cases/clients/withdrawal_takes_a_sample_named_max.py`. Recording the second again ends it.

**Cause.** Laws 3 know [an extreme](value-that-was-taken-back-counts.md) by its name and its place.

**What no node can tell.** These two leave the same entries, so waiting tells nothing more:

1. A program sends a machine's result with its greatest value. The result is withdrawn, and the `max` must go.
2. A program sends two measurements, and calls the second `max`. The first is withdrawn, and the `max` must stay.

To keep the `max` would release the first part on a value that was taken back.

**What was not built.** Two rows of a sheet do differ in their `source`. The laws would have to keep that for every measurement, and it would not help a call that gives none.
