# A site returned to a fleet that had grown

The tester `t-starts`, a model, found it in the first fix of [a returning site](returning-site-retires-the-fleet.md). Two retirements of five plants left over half, so they stood, and a cut-off plant released over a hold.

**Cause.** The rule counted a side's retirements, and so gave that side every plant that it had never heard of.

**Fix.** A side's retirements stand only if the plants that it counts are over half of those that either side does.

**Test.** `in_touch::counting::a_plant_that_went_on_alone_retires_nobody_in_a_fleet_that_has_grown`.

**Cost.** None.
