# Late copies of an end undid a recall

**Found by** the tester `t-recall`, a model.

**How it showed.** Three faults in one rule. A third copy of an `end-recall` ended a later recall for good. A copy under laws 2 was never compared.
And the two verifiers showed different texts for copies that differ in theirs.

**Cause.** The new recall had the end's own id, so it could begin only once, and it went by the order of folding.

**Fix.** Each recall that only some copies list is renewed under an id of its own, with the least gauge and text of all copies. One copy under laws 3
is enough.

**Test.** `each_retry_of_an_end_that_meets_a_new_recall_recalls_the_gauge_anew_also_across_an_upgrade`, the verifier's
`test_an_end_whose_copies_differ_recalls_anew_with_their_least_text`, and the vector `retried-end`.
