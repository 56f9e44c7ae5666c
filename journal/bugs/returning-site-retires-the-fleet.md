# A returning site retired the fleet

The tester `operator`, a model, found it. A plant that had gone on alone, and had retired the others as the guide says, linked to a plant that was cut off. That plant then counted only the two of them, and released over a hold.

**Cause.** Rosters merged by the greatest count of turns, whoever had made the retirement.

**Fix.** When two plants meet and one has retired the other, the retirements that only one side has stand only if they leave over half of the plants (`Roster::meet`). The plants come back in the same change as the returning one, so no message or restart can show one without the other. The returning plant does the same to its own list, so it cannot release blind either.

**Test.** `in_touch::counting::a_plant_that_went_on_alone_retires_nobody_where_it_returns`.

**Cost.** The whole roster now comes in the message `Introduced`. If a retired plant returns to a fleet that has retired half of the plants it knew, those must be retired again.

**What else was tried.** Taking a retirement only from a plant that was in touch when it made it would leave the two survivors of five unable to tell each other. A retirement between two plants that never retired each other is still the operator's word, and is taken as that.
