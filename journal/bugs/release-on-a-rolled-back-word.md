# A release on a rolled-back word

The tester `known`, a model, showed this listed limit on real processes. A cut-off plant released on the echo of a plant that had been rolled back and was not ready.

**Cause.** A plant echoed once its disk was established, and an image keeps that note.

**Fix.** Only a ready plant echoes. The wait of up to 5 s, for a start that may have been one of a majority, now applies to every start and counts only ready plants as sure. So a rolled-back plant cannot become ready among stragglers while a hold that it lost is still owed to releases.

**Test.** `in_touch::a_plant_that_is_not_ready_puts_no_other_in_touch`, and `a_plant_that_has_just_been_wiped_or_rolled_back_releases_nothing_on_the_word_of_those_that_were_cut_off`.

**Cost.** A plant that waits to start keeps no neighbour in touch. A cold start beside a dead plant takes 5 s.
