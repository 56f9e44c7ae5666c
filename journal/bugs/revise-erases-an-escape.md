# A looser revision erased an escape

**Found by** a tester, a model.

**How it showed.** A tablet that never followed a released part delivered a failing value. After a looser revision the finding was gone, and the part
was released again.

**Cause.** A value was held only against the plans that it named and those in force.

**Fix.** Under laws 3 the plans of a standing release also fail a value, unless its writer saw that release end. The Python verifier and the model
follow.

**Test.** `a_looser_revision_clears_no_value_that_failed_the_plan_that_was_shipped`, and the vector `revised-after-an-escape`.

**Cost.** A tablet that does not follow the part, and measures under the looser plan, makes an escape that needs a disposition.

**What did not work.** Holding such a value against every revision would make a finding of each value from a machine that follows no part, after any
mistyped plan.
