# A plant that returns can make a majority of one half

**Found by** the tester `trec`, a model.

**How it showed.** Four plants were split two and two, and a retired fifth was linked to one half. The other half released over a hold that three had.

**Cause.** That half counts four, and has heard two.

**Fix.** A plant that returns counts only once every plant that counts has saved that, and a release needs over half. [The journal](../which-plants-count.md) has the design.

**Test.** `cases/members/plant_returns_to_one_half.py`, and `no_release_misses_a_majority_while_retired_plants_return` beside the roster.

**Cost.** Exactly half of a fleet no longer releases, so neither plant of two does while the other is down.

**A wrong guess.** This was first written up as beyond fixing. That took two things for granted: that half must be able to release, and that a plant which does not count cannot take holds.
