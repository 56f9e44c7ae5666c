# A failing correction got no warning

**Found by** a tester, a model.

**How it showed.** A value was corrected to beyond its limit in silence.

**Cause.** Only measurements were put to the plan.

**Fix.** A fix is checked as the measurement that it leaves, also for being unjudged.

**Test.** `a_correction_that_fails_or_leaves_a_value_unjudged_gets_a_warning`.
