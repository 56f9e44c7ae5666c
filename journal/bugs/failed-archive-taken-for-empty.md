# A failed archive passed for an empty one

A model that tested `b026280d` found it. A rebuilt or restored plant released a held part while a bucket gave 503. Two restored plants did so beside sound archives. `archive export` left out the hold in silence.

**Cause.** The search for the latest era dropped a place's error. A start waited for the archive only if it was alone, and for 15 s at most.

**Fix.** A place that fails is unknown. A plant that nobody vouches for waits for it, and no plant on a new disk is ready while it lacks a certified era. `export` and `list` fail.

**Test.** `eras::a_rebuild_waits_for_the_only_place_that_has_the_latest_eras`, `eras::plants_that_are_all_put_back_are_not_ready_before_they_have_the_latest_era`, and `archive_commands`. The test `a_wiped_plant_is_not_ready_without_its_orders_that_only_the_archive_has` demanded the bug while the archive was down, and now demands the wait.

**Cost.** A rebuild lasts as long as the outage. A restart that meets no ready plant waits for one survey.
