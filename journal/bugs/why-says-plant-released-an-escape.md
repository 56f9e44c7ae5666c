# `why` said that a plant had released an escape

**Found by** a tester, a model.

**How it showed.** For a release under laws 1, it said that the plant then read `escape`.

**Cause.** It replayed that basis by the export's laws.

**Fix.** It goes by the receipt's laws, and names them if they differ.

**Test.** `a_release_is_told_by_its_own_laws_and_a_finding_by_the_limits_that_it_broke`.
