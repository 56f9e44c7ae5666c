# A retirement lost to an earlier return

**Found by** the simulator.

**How it showed.** `retire` at a restored plant succeeded, and the plant counted again once the rosters met.

**Cause.** Rosters merge by the greatest count of turns, and the old roster had missed a retirement and a return.

**Fix.** A plant that is not ready remembers what its operator has retired. If a roster that it meets has a later return of such a plant, it retires that plant again, once.

**Test.** `in_touch::counting::a_retirement_at_a_plant_with_an_old_list_outlasts_a_return_that_the_list_had_missed`.

**Cost.** None. A plant that is alive comes back by itself, as ever.

**What else was tried.** Doing the same at a ready plant would undo every true return that it hears of late. Such a plant has an old roster only while it is cut off. Its retirement can still lose, which leaves a plant counted, and the status names it.
