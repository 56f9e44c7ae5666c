# A trusted copy that saw less was void

**Found by** a tester, a model.

**How it showed.** A tablet with a part's plan loaded a timed file, and was revoked. Its replacement lacked the plan and loaded the same file. The value was void.

**Cause.** Copies pool what they saw. So a revoked copy that had seen more was not spared, or it could have answered a rework for the trusted one.

**Fix.** Under laws 5, a restated copy is left out of that pool. The trusted copy need only say the same, and alone settles which orders the value follows.

**Test.** `a_trusted_copy_that_saw_less_counts_but_answers_no_rework_on_a_revoked_tablets_word`, the verifier's `test_revoked_copies.py`, and `cases/reloads/trusted_copy_that_saw_less_is_void.py`.

**Cost.** A change of laws 5. The revoked copy still names its own plans.
