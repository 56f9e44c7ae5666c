# A closed plant that was switched on brought back the others

**Found by** the tester `trec`, a model.

**How it showed.** Three plants of five were closed in turn. One was switched on, all counted again, and releases stopped.

**Cause.** The fleet's retirements looked like those of a site.

**Fix.** [Agreed retirements](wiped-plant-believes-a-site.md) always stand.

**Test.** `in_touch::counting::a_closed_plant_that_is_switched_on_brings_back_none_that_a_majority_has_retired`.

**Cost.** None. Retirements that an earlier release saved count as not agreed.
