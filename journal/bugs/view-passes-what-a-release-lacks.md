# A characteristic looked good although a release lacked a value for it

**Found by** a tester, a model.

**How it showed.** A value with no sample was voided, and a value with a sample still counted. The release was rejected, but `read` said `pass` and the part page was green.

**Cause.** The reading listed only the voided samples that have names. Each view worked out for itself what was missing. So they also passed a line that had only a companion, and a sample whose
value only a verdict had replaced.

**Fix.** A reading of laws 3 marks a characteristic as `incomplete` by the very test that a release uses, and has `no_sample` in `voided`. All views show those. Form 3 no longer guesses from the trail.

**Test.** `every_view_shows_what_a_release_would_find_unmeasured`, `a_voided_value_with_no_sample_is_not_replaced_by_one_with_a_sample`, and one test of the pages.

**Cost.** A reading looks once more at each required line.
