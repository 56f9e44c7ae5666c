# A start blamed its keepers for dead archives

A model that tested `b026280d` found it. The plant advised retiring three healthy plants. Just after a start, a plant also named itself as away.

**Cause.** A keeper counts as heard only once its history is admitted, which needed the archive.

**Fix.** The wait names the archive, and gives no advice about plants.

**Test.** `eras::a_plant_that_is_behind_dead_archives_names_those_and_not_its_keepers`.

**Cost.** None. That plant still takes no order until an archive answers, and the others do.
