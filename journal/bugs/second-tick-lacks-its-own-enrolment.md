# A new plant's second tick lacked the plant's own enrolment

A test of the command line met it once on a loaded machine. A new plant failed an order, saying that a cause was missing. Nothing was lost.

**Cause.** A plant's enrolment is in its first tick. The second may be judged while the first is still being synced, but its pack was checked against the durable history.

**Fix.** A node checks its own packs against all that it has appended.

**Test.** `a_new_plants_second_tick_may_follow_its_first_before_that_is_durable`.
