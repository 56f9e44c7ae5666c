# A wiped plant was heard before it had caught up

**Found by** a model that tested b026280d.

**How it showed.** A few seconds of a slow line ended its doubt, and its side released over a hold that it had once had.

**Cause.** A roster's arrival counted as having met its plant.

**Fix.** A plant is heard only once its orders are saved.

**Test.** `a_wiped_plant_is_in_doubt_until_it_has_caught_up`

**Cost.** The doubt lasts as long as the fetch.
