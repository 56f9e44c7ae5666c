# A release passed the voids that a revocation called for

**Found by** an earlier fixer and the tester `t-record`, both models.

**How it showed.** A plant that held a revocation could release a part on the lost tablet's values, until its search had written the voids.

**Cause.** Nothing tied a release to that search, and its orders waited in line behind clients'.

**Fix.** Until a search has found nothing left to do, a release looks at the lanes that it reads, and waits if one is owed an order. Those orders wait
behind none.

**Test.** `a_release_waits_for_what_a_revocation_owes_its_part_or_a_component`.

**Cost.** For about a second after a revocation or a start, a release reads its lanes whole.
