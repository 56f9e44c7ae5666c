# A repaired plant brought back closed ones

The tester `t-starts`, a model, found it in the first fix of [a returning site](returning-site-retires-the-fleet.md). A retired plant came back with an empty disk, two closed plants counted again, and releases stopped.

**Cause.** A plant that a list did not name was taken to count there.

**Fix.** A retirement is in doubt only if the other list names that plant as counting.

**Test.** `in_touch::counting::a_plant_that_returns_with_an_empty_disk_brings_back_no_plant_that_was_closed`.

**Later.** [Agreed retirements](wiped-plant-believes-a-site.md) replaced this rule. The fix now holds only if they were agreed. If the last plant retired the others together,
the plant that returns waits and releases stop, until those are retired again.
