# A carrier with the only copy of a shift said that nothing was unsent

**Found by** the tester `operator`, a model.

**How it showed.** A tablet had the only copy of another's 100 patches. Its `unsent` was 0, and `status` said that a plant held everything.

**Cause.** Only the tablet's own chain in its log was counted.

**Fix.** A tablet marks what plants have said of each chain that it passes on and of its shelf, and counts the rest, with the photos. So an own pack
that damage has moved to the shelf counts too.

**Test.** `what_is_carried_is_unsent_until_a_plant_has_it`, in the simulator's `delivery/carriers.rs`.

**Cost.** The first status after a start reads the shelf. Tablets' packs in a plant's file count as unsent until a plant has been met, since a file
does not say who wrote it.
