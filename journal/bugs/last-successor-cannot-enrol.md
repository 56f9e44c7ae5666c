# The 15th successor root could enrol nobody

**Found by** a tester, a model.

**How it showed.** `init --succeed` exited 0, and `enrol` then said "malformed bytes".

**Cause.** An enrolment has at most 16 grants, and that root used the last.

**Fix.** It is refused with a reason, and so is enrolling with one that was made before.

**Test.** `no_successor_is_made_that_could_enrol_nobody`.
