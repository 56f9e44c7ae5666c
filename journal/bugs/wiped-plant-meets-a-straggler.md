# A wiped plant met a straggler

The tester `known`, a model, showed this listed limit on real processes. A wiped plant started from one plant that had been off while its keepers joined, and ignored its own `--keeper` names.

**Cause.** A start that found no list of keepers went by the plants that it was told of, and never looked at `--keeper`.

**Fix.** A lost store with no list waits until it has heard of every plant that `--keeper` names. And a plant now joins only through over half of the others, so a straggler that kept its disk knows of enough of them. The original script can no longer be set up for that reason: its keepers do not become ready.

**Test.** `founding::a_wiped_plant_waits_for_the_keepers_that_it_is_given_though_a_straggler_knows_of_none`, and `cases/members/wiped_plant_meets_a_straggler.py`.

**Cost.** A wiped plant with no orders waits if `--keeper` names a plant that does not exist, and says so.

**What else was tried.** The guess was that it stays open without `--keeper`, since plants that wait to join can hold copies. On real processes, and in the simulator with eight lengths of the straggler's life, the hold then had one copy or the plant waited. A straggler whose own disk was rolled back remains a stated limit.
