# A plant that returns can make a majority of one half

**Found by** the tester `trec`, a model.

**How it showed.** Four plants were split two and two, and a retired fifth was linked to one half. The other half released over a hold that three had.

**Cause.** That half counts four, and has heard two.

**Fix.** None. It is open. That half cannot tell this from two dead plants and a fifth that stays closed, where it must release.

**Test.** `cases/starts/plant_returns_to_one_half.py` is marked as expected to fail.

**Cost.** None.

**Why no fix keeps the promises.** The releasing half sees the same bytes in two histories: two plants are dead and the retired ones are closed, or those two are alive and the retired ones have come back to them.
To be safe in the second, it must hear half of all plants that ever counted. That is to await retired plants, which O14 forbids, and nothing could then end the wait.
The other side could keep the returning plant from being ready, so that it is no member. But the same release would pass the same hold, and that plant would take no more holds, which C10 forbids.

**Also tried, or left.** No code was tried. Asking for over half wherever a plant is retired would stop one return but not two, and retiring one of three dead plants in five would no longer end a wait. Refusing the site's history until a majority knows of it would only hide its holds.
