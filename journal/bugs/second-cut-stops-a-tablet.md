# A tablet whose log was cut twice never started

**Found by** a tester, a model.

**How it showed.** Each start exited with "a cause is missing: the enrolment of writer".

**Cause.** The first cut admitted the tablet's own shift and fetched lanes again in one batch. The second shelved that as one suffix, which could not be verified.

**Fix.** A start parts the tablet's own packs from the rest. A suffix that cannot be rescued stays on the shelf, and stops nothing.

**Test.** `a_second_cut_and_an_accepted_loss_strand_no_shift_that_shares_a_batch_with_fetched_lanes` in the runtime's `wide_damage.rs`.

**Cost.** None.
