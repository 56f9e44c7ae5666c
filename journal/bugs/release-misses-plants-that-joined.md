# A release missed plants that had joined

The tester `known`, a model, showed this listed limit on real processes. In a split of two and two, a fifth plant joined one side and made a majority there. The other side still released.

**Cause.** Half of the plants were enough both to release and to take in a plant.

**Fix.** A plant that may be joining needs over half. Any half that releases then has a plant that knows of it.

**Test.** `in_touch::counting::no_plant_joins_one_half_of_a_split_fleet`. The test of joining a fleet of two beside a dead plant demanded this very fault. It now joins a fleet of three, and a second test keeps its check of copies.

**Cost.** No plant joins during an even split, or joins a fleet of two while one is down.

**What else was tried.** A strict majority for releases would not have been enough, since each side could take in plants of its own.

**Why the wait cannot be narrower.** The first scripts of [the straggler](wiped-plant-meets-a-straggler.md) and of [the abandoned branch](abandoned-branch-names-the-keepers.md) have a plant join a fleet of two while one is off, so they can no longer be set up.
Neither the first plant nor the new one can tell that from a split. In a split the other plant is half of the fleet as it knows it, so it releases. If the new plant were ready, two of three could have a hold that this release misses.
So half may release, or half may take in a plant, but not both. Release 0.2.0-dev promised the first. A tie-break would give both to the half with the founder, but the other plant of two could then release nothing while the founder was down.
The scripts in `cases/known` let those plants join with `--start-alone`, and are otherwise the same.
