# A withdrawal takes a user's own sample `max`

**Found by** a tester, a model, as a lead.

**How it shows.** A value is followed at once by another of its characteristic, gauge and time, whose sample is `min`, `max`, `to` or `overall`. The withdrawal of the first takes both.

**Cause.** Laws 3 know [an extreme](value-that-was-taken-back-counts.md) by its name and its place.

**What no node could tell.** These two left the same entries, so waiting told nothing more:

1. A program sends a machine's result with its greatest value. The result is withdrawn, and the `max` must go.
2. A program sends two measurements, and calls the second `max`. The first is withdrawn, and the `max` must stay.

To keep the `max` would release the first part on a value that was taken back.

**Fix.** In [schema 4](../schema-4.md#a-tie-is-a-distance) the first program says so, with `"further": "value"`, and a sample's name means nothing. In earlier runs, two rows of a sheet are told apart by
their `source`. An earlier call with no `source` stays as it was, on the safe side.

**Test.** `a_withdrawal_takes_the_stated_values_of_its_result_and_no_sample_by_its_name`, and the simulator's checker `stated`.
