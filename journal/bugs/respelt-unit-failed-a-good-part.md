# A unit in another spelling failed a good part

**Found by** a tester, a model.

**How it showed.** A plan of `45° ±1°` got the unit `deg`, and a value with `°` in its column was a finding.

**Cause.** The laws compare units letter by letter. The readers respell those in running text, and keep the others.

**Fix.** `record` spells a known unit as the part's plan does. A second load knows it in either spelling.

**Test.** `a_unit_is_spelt_as_the_plan_spells_it_and_is_known_again_in_either_spelling`.

**Cost.** One more reading for each part of a file that has units.

**What stays open.** A tablet that lacks the plan keeps the file's spelling, and `respelt_unit_fails_a_good_part` stays marked for that. One spelling in all readers would fail values against plans that are stored in another.
The whole fix is a table of spellings in the laws, which was not tried.
