# A clone's list of keepers displaced the plant's own

**Found by** the simulator, at seed 110023065 of `leaving`.

**How it showed.** A plant answered an order with two copies. It was put back to an image, and started without the order while a keeper had it.

**Cause.** The plant's clone had declared a list on top of the plant's last one. A disk believes only the last list of a branch, but the running plant went on with the list that it had in memory.

**Fix.** Before it takes or answers orders, a plant looks whether its last declaration has been displaced. If so, it takes over the chain's lists as a start does, and its own list follows them.
The same happens if a tablet brings back a list from an earlier life.

**Test.** `clones::a_plant_says_two_copies_only_once_the_keepers_that_its_clone_has_declared_can_lead_to_them`. It failed without the fix, as the seed did.

**Cost.** One more declaration. Until a quorum of the clone's keepers has it, the plant says `copies: 1`.

**Guessed wrongly.** The first idea was only to declare again. An image from before that would still believe the clone's list, and its keepers might not have the new one.

**What is left.** An order that the plant answers before it has heard of the clone's list. A start that finds that list and not the order has the same bytes as in a history with no clone, in which the plant
itself changed its keepers and then lost its disk. It must start there, also beside a dead former keeper. The guarantees list clones. The simulator excuses this only if the clone lacks the order.
