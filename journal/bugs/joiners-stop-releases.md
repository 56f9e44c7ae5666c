# Plants that waited to join stopped releases

The tester `t-starts`, a model, found it in the first fix of [joining](release-misses-plants-that-joined.md), as `joiner_stops_the_last_of_two` and `two_joiners_beside_a_dead_plant`. Beside one dead plant, new plants put the others out of touch, and two of them waited for each other.

**Cause.** A new plant counted from its hello, and since that fix it echoed for nobody. It also counted among the plants of which another joiner needed over half.

**Fix.** A plant that has never been ready answers that it is not. That counts for a plant with no known tick, in the half of all plants, and the half of the other plants is needed as well. Joiners do not count each other.

**Test.** `in_touch::counting::plants_that_wait_to_join_stop_no_release_and_allow_none` and `two_plants_join_together_beside_a_dead_one_of_three`.

**Cost.** An echo may now have no summary.

**What else was tried.** Letting a joiner echo like any plant would have let two of them make a half with one cut-off plant. Not counting it until it is ready would leave a moment in which it counts on one side only.
