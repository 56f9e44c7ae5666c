# A wiped plant forgot the plants that it had let join

**Found by** the tester `trec`, a model.

**How it showed.** It came back on the other side of a split, and four plants of nine took themselves for four of seven.

**Cause.** Half of the other plants need not include one of a majority that the wiped plant was in.

**Fix.** Such a plant releases nothing and echoes for nobody until it has met over half of the others. That is saved with the roster.

The tester `tcore`, a model, then found that it still let a new plant join the minority. A joining plant no longer counts it.

**Test.** `cases/members/wiped_plant_forgets_who_joined.py`, and `in_touch::counting::a_wiped_plant_that_let_others_join_makes_no_majority_of_those_that_missed_it`.

**Cost.** With one plant of three dead and another wiped, releases wait until the dead one is back or retired. A snapshot still leaves no trace.

**Also tried, or left.** The first draft made the whole start wait. Two tests showed that this held back holds and readings for no reason.
