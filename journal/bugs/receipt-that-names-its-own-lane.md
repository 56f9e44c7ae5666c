# The verifiers differed on a receipt that names its own lane

**Found by** the fixer `laws`, a model, with seed 1098 of the verifier's `test_agreement.py`.

**How it showed.** A forged receipt said that its failing step was in a sibling, and named only its own lane. Python refused the export, and Rust took
the receipt for unchecked.

**Cause.** The laws say that such an entry in `named` is ignored. Rust did not ignore it when it looked for the failing step.

**Fix.** It does now.

**Test.** `a_receipt_that_names_only_its_own_lane_for_the_failing_step_is_false`.
