# A deferred order waited past its limit

The tester `stress`, a model, found it. A wait of 30 s took 33, and in a load run one release had no answer in 45 s.

**Cause.** An order was judged again ever less often, with no look at its deadline. The wait for touch began only when the wait for causes had ended.

**Fix.** Every deadline counts from when the order came, and the order is woken at it.

**Test.** `lines::a_hold_behind_releases_that_are_refused_waits_no_longer_than_the_last_of_them`, and `lines::an_order_that_waits_for_a_lost_cause_is_refused_on_time`.

**Cost.** A release that has spent its 30 s behind other orders is refused at once if it then has to wait.
