# A fast clock hid the escape of a hold with no archive

A model found it as a developer. A plant whose clock was 50 s fast held a released part while the archives were away. The part read `escape`, and after a later revision it read `held`.

**Cause.** Such a hold has no parents, and two plants' clocks alone said whether it came after the end of a release.

**Fix.** The hold's run now says how much of each plant's chain its plant held. The run that ends a release says where in its own chain it lies. Under laws 5 the hold saw that end only if its plant held that tick. The times must still agree, since a restored plant can use a seal's number twice.

| also weighed | why not |
| --- | --- |
| The end lists the blind holds that it saw. | It misses an end on the other side of a split. |
| A later entry settles the hold. | Until then each such part would read `escape`, and for good if its plant is lost. |

**Tests.** The simulator's `a_fast_clock_does_not_undo_the_escape_of_a_hold_with_a_dead_archive`, with and without a split, and `test_blind_holds.py`. The outside check has the same rule.

**Cost.** 32 bytes in each run that ends a release, and 32 for each plant in each blind run. One order gets a million marks at most, which is 26,000 parts at 40 plants. Past that, it errs towards `escape`. An end that an earlier release wrote has no mark, and goes by time alone.
