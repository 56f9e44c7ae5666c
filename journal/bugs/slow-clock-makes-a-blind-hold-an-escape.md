# A slow clock makes an escape of a hold with no archive

This is [a limit](../../spec/assumptions.md#loads-keys-and-clocks).

**Found by** a model, as developer of [the fix for a fast clock](fast-clock-hides-a-blind-holds-escape.md).

**How it shows.** A release has ended, and plants have dropped it. With the archives away, a plant holds the part while its clock shows a time before that end. The part reads `escape` for `held`. It is stopped either way.

**Cause.** Such a hold saw the end only if its chain marks and its time both say so.

**Fix.** None. Two were weighed, and neither was built. Going by the marks alone would hide a true escape: the lane is the same if a restored plant ends the release after the hold, under a seal's number that it had used before. Refusing the hold would leave the part free. A fix needs marks that tell the branches of a chain apart.

**Test.** The simulator's `a_slow_clock_makes_no_escape_of_a_hold_with_a_dead_archive`, which is expected to fail.
