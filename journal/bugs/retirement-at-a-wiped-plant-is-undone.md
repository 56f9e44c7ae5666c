# A retirement at a wiped plant that is cut off is undone

**Open.** It follows from [the protocol's rule](../../docs/protocol.md#the-plants-that-count). [The manual](../../docs/operating.md#a-plant-that-has-left) did not name the case, and now does.

**Found by** the simulator, at seeds 130033369 and 130057029 in the run at 1045e98. Seed 130187055 showed it at 71ad06a. All three fail at 17f1268 too.

**How it showed.** In the first seed, one of five plants was gone. The operator retired it at a plant that had lost its disk and had yet to meet another. The command succeeded.
When that plant met the fleet, the dead one counted again. A third plant, which had also lost its disk, went on waiting for it, and said so.

**Cause.** Each roster had news for the other, so the two had been apart. The retirement was not agreed, and its side was not over half of the plants. So `brought_back` undid it.

**Why it is not fixed.** In one history the retired plant is dead. In the other it runs out of reach, and the operator retired it only so that the wiped plant could go on alone. The rosters are the same in both.
If the retirement stood in the second, releases could miss that plant's holds. So the fleet waits, until the retirement is repeated. No change to the product was tried.

**Test.** `leaving::a_retirement_at_a_wiped_plant_that_is_cut_off_stands_when_it_meets_the_fleet`, which is marked as expected to fail. It also demands that a second retirement stands.

**The check.** The simulated operator does not retire again in this case, and `convergence` was given no excuse. So the first and third seeds still fail. At 71ad06a the second takes another course, and passes.
