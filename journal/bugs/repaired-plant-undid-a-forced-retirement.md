# A repaired plant undid a forced retirement

**Found by** a model that tested b026280d.

**How it showed.** Three destroyed plants counted again, and every release was refused.

**Cause.** The list did not tell a plant that was forced out from one that was retired later.

**Fix.** Being forced out is a stage of its own.

**Test.** `a_plant_that_was_retired_after_a_forced_retirement_does_not_undo_that`

**Cost.** An earlier release's forced list does not say which is which, so all its retired plants are taken as forced out.
