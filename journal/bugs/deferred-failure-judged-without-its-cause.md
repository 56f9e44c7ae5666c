# A deferred failure was judged without its cause

**Found by** the tester `t-record`, a model.

**How it showed.** A plant had two deferred shifts. One had a value that failed a revision which the plant lacked, and the other corrected a
measurement which it lacked to a failing value. It released both parts, and they became escapes when the causes came.

**Cause.** A plant folds deferred runs to see whether they speak against a release. An id that is not held matches nothing, so both values passed.

**Fix.** A release also waits if a deferred run corrects a measurement that is not held, or has a value and saw an id that the lane lacks. Other
orders do not wait for that, and `clear` ends the wait as it does for a failure.

**Test.** `a_release_waits_for_a_deferred_value_that_only_its_missing_cause_could_judge`, in the runtime's `spreading.rs`.

**Cost.** A release may wait for a value that turns out to be good.

**What did not work.** At first, a run with a gauge that named one held revision was taken to have seen no other, since the lane cannot tell a revision's id from a recall's.
A tester then released a part over a value that saw two clashing revisions. The plant now looks such ids up among the recalls, and waits for any other, even an earlier mark of a gauge.
See `a_release_waits_for_a_deferred_value_that_saw_a_missing_revision_and_not_for_one_that_saw_a_recall`.
