# A unit in another spelling failed a good part

**Found by** a tester, a model.

**How it showed.** A plan of `45° ±1°` got the unit `deg`, and a value with `°` in its column was a finding.

**Cause.** The laws compared units letter by letter. The readers respell those in running text, and keep the others.

**Fix.** Laws 3 have a fixed list of spellings, which the readers share.

**Test.** `another_spelling_of_the_plans_unit_is_no_finding`, the verifier's `test_only_laws_3_know_a_unit_in_another_spelling`, and `releases::a_unit_that_the_plan_spells_otherwise_fails_no_value_at_a_tablet_that_lacks_the_plan`.

**Cost.** Old findings that had only this cause are gone under laws 3, unless they have had a disposition. So a rework of one must still be answered, and a scrap stands. A unit that is not listed must still be spelt as in the plan.

**What did not work.** The first fix had `record` spell a unit as the part's plan does, which a tablet without the plan could not. One spelling in all readers would fail values against plans that are stored in another.
