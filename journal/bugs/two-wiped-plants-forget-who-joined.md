# Two wiped plants ended each other's doubt of who had joined

**Found by** a fixer, a model, from a tester's lead.

**How it showed.** Four plants were started alone during a split. Two plants that knew of them lost their disks, and came back on the other side.
Five plants of eleven took themselves for five of seven, and released over a hold that the other six had.

**Cause.** A wiped plant [doubts its roster](wiped-plant-forgets-who-joined.md) until it has met over half of the others. It counted a plant that had the same doubt.

**Fix.** Only plants without that doubt make up the half. A plant that has met every other goes on too, since nobody is left to ask. Without that, a fleet that is restored whole would wait for ever.

A tester, a model, then found that a wiped plant which had met only the other wiped one did not yet know of its doubt, and was counted. So a plant that has not been ready now says that it may have forgotten.
`cases/members/blank_plant_ends_anothers_doubt.py` shows that, and failed before.

**Test.** `in_touch::counting::two_wiped_plants_do_not_end_each_others_doubt_of_who_joined`, and `cases/members/two_wiped_plants_forget_who_joined.py`. Both failed before the fix.

**Cost.** In a fleet of five with one plant dead and two wiped, releases wait until the dead one is back or retired.
