# Form 3 left an open failure out of its results

The tester `t-recall`, a model, found it. An offline tablet's 12.00 stood before a reworked value in the trail, and was cut off with it.

A finding that no rework has answered now always stays. `a_failure_that_is_still_open_is_among_the_results_although_a_later_one_was_reworked` shows it. The tester's script failed before the fix, and this test was not run without it.
