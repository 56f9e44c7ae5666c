# A hold with no archive made an escape of a release that had ended

A model that tested `b026280d` found it. A part that was back in work read `escape` for good, also after a mere retry of its hold. A hold with `expect` was refused with no advice.

**Cause.** Such a hold has no parents, so its receipt lists no release as ended.

**Fix.** Under laws 5, a copy with the blind mark saw the releases that were made and ended at earlier times. A first version had no mark, and took any hold with no parents for blind. A tester then hid an escape with a fast clock and no archive at all. A second receipt, once the lane is fetched, would need no clock, but the plant would have to outlive the outage. The refusal for `expect` now says to leave that out.

**Test.** `releases::a_hold_that_read_nothing_of_its_lane_goes_by_its_time`, `test_blind_holds.py`, `cold::a_hold_with_expect_is_told_that_one_without_needs_no_archive`. The outside check has the same rule.

**Cost.** The holds that `b026280d` wrote in that way have no mark, and read as before. A fast clock needed [a further fix](fast-clock-hides-a-blind-holds-escape.md).
