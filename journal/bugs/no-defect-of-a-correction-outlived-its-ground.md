# A correction's no-defect outlived its ground

**Who found it.** A model that tested the fix in c50a9d92.

**How it showed.** A value was corrected to a failing one, which was disposed of as `no-defect`. The part stayed released when the gauge of its only passing value was recalled.

**Cause.** The laws sought the disposition only on the measurement's id, and it was on the fix's.

**Fix.** Under laws 5 either id will do, in the verifier and both checkers too.

**Test.** `a_failing_correction_that_was_no_defect_does_not_replace_the_passing_value_of_a_recalled_gauge`.

**Cost.** None. The rule still passes over a passing value that is withdrawn or voided by its id.
