# A retirement at a wiped plant that is cut off is undone

**Found by** the simulator, at seeds 130033369 and 130057029 in the run at 1045e98. Seed 130187055 showed it at 71ad06a. All three fail at 17f1268 too. Seeds 417010383 and 417025821 showed it at 7f7db13, where the plant was still starting.

**How it showed.** In the first seed, one of five plants was gone. The operator retired it at a plant that had lost its disk and had yet to meet another. The command succeeded.
When that plant met the fleet, the dead one counted again. A third plant, which had also lost its disk, went on waiting for it, and said so.

**Cause.** Each roster had news for the other, so the two had been apart. The retirement was not agreed, and its side was not over half of the plants. So `brought_back` undid it.

**Fix.** The command succeeded where it could not know that it would hold. It now refuses without over half of the plants that count, and names `--force`. A forced retirement can still be undone, since the
plant may be running out of reach and the rosters are the same either way. The manual says to repeat it, and the simulated operator does.

**Test.** `leaving::a_retirement_at_a_wiped_plant_that_is_cut_off_is_refused_until_it_meets_the_fleet`.
