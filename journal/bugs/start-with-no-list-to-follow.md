# A start with no list to follow heard too few plants

**Found by** a tester, a model, as a lead from reading the code. The fixer showed it in the simulator, and found the second form.

**How it showed.** A plant started without a hold that had three copies, in two ways:

- It was wiped and found no list of keepers. Of the two plants that had its first list, one was down and a snapshot had put the other back.
- Its old disk named four keepers. The two that had the next list were retired, and the plants of that list were down.

**Cause.** With no list, a start went by half of the fleet and doubted none of them. With retired keepers, it went by those that were left, though a whole quorum was missing.

**Fix.** In both cases it hears every plant that `--keeper` allows. A plant that has never run is exempt, so it still joins beside a dead one.

**Tests.** `keepers::a_wiped_plant_that_finds_no_list_does_not_go_by_a_plant_that_was_rolled_back` and `an_old_disk_hears_every_plant_if_the_keepers_that_had_its_next_list_are_retired`.

**Cost.** Such a start waits for any dead plant, and names it. A copy of a folder from before its first tick looks like a plant that is joining, so it keeps the old rule.
