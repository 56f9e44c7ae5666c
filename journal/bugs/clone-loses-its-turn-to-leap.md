# A clone waited 150 s for its turn to leap

Seed 7700779 of the simulator's theme `eras` found it, at `99f11e50`. No answer was wrong.

**Cause.** Plants noted by id which others must leap. One clone said that it must and the other that it need not, and the later link won. So no plant named it, and it leapt only once its turn had gone stale.

**Fix.** A plant must leap if any of its links says so.

**Test.** `eras::either_of_two_clones_gets_its_turn_to_leap_while_the_other_need_not`.
