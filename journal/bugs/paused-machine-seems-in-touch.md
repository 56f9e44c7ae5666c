# A paused machine seemed in touch

The tester `plants`, a model, found it. A plant whose clocks both stood still for 20 s released on what it had heard before.

**Cause.** A plant noticed a pause only by a jump of its wall clock.

**Fix.** A release counts only on questions that were sent after it came. Releases that come together share a round, and one that is not answered within 700 ms is sent to every plant.

**Test.** `in_touch::a_release_does_not_count_on_what_the_plant_heard_before_it_came`. To the plant, that cut is the same as the end of such a pause.

**Cost.** In a fleet of three or more, each release takes a round trip to half of the plants, and the time for their latest ticks to come. A release in the first 5 s of a split now waits too.

**What else was tried.** Comparing clocks with the nearest plant is cheaper, but that plant may be paused on the same host. A pause that falls after the answers and before the commit cannot be told from one just after the commit, and the release was sent before any hold that it misses.
