# `why` cited limits that the value met

**Found by** a tester, a model.

**How it showed.** After a looser revision, the only ground given for a finding was the new limit.

**Cause.** It listed the lines in force.

**Fix.** It lists the lines that the reading says were broken, and says which have been replaced.

**Test.** `a_release_is_told_by_its_own_laws_and_a_finding_by_the_limits_that_it_broke`. The expected report lost one line, which cited a limit that
was met.
