# A site that returned to one plant stopped the others

**Found by** the tester `trec`, a model.

**How it showed.** Three sound plants refused every release.

**Cause.** Every plant had to hear half of the site's own earlier set, which was the site.

**Fix.** A plant keeps only a set that it was in, or that is over half of the plants.

**Test.** `in_touch::counting::a_site_that_returns_to_one_plant_stops_no_release_at_the_others`.

**Cost.** A majority of a small side binds only that side's own plants. It is no majority of the fleet.
