# A wiped plant believed a site that had retired the fleet

**Found by** the tester `trec`, a model.

**How it showed.** A wiped plant met only a site that had gone on alone. It waited for nobody, and released over its own hold.

**Cause.** A retirement was doubted only if both rosters named the plant, and an empty roster names none. That rule was [an earlier fix](repaired-plant-brings-back-closed-ones.md).

**Fix.** A retirement records whether over half of the fleet was linked. One that was not agreed is doubted whether or not the other roster names the plant.

**Test.** `in_touch::counting::a_wiped_plant_does_not_believe_a_site_that_has_retired_the_fleet`.

**Cost.** If the last plant retired all the others together and one returns empty, the rest must be retired again. Until then the last plant releases nothing either. The earlier fix's test had just that history, which no plant can tell from this one. It now closes the plants in turn, and a second test has the wait.
