# An `end-recall` was not held to its limits

**Found by** the tester `t-record`, a model.

**How it showed.** One with 5,000 bytes of text was accepted, and so was one in an order that released a part.

**Cause.** The check looked only at `recall` steps.

**Fix.** It looks at both kinds.

**Test.** `a_recall_that_could_not_do_what_was_meant_says_so`, in the end-to-end tests' `gauges.rs`.

**Cost.** Such orders are now refused, as the manual said.
