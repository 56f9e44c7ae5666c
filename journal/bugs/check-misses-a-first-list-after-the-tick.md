# The simulator's `keepers` misses a first list that follows the tick

**Open.** The fault is in the check. [The guarantees](../../docs/guarantees.md#keepers) list the case: snapshots have taken the order from every keeper that had it.

**Found by** the simulator, at seed 130170860 in the run at 71ad06a. The seed fails at 17f1268 too.

**How it showed.** `--keeper` gave a plant one keeper. The plant answered an order with two copies. Both were put back to images from before that order, and the other plants that had it were out of reach. The plant started without it.

**Cause.** The order was in the plant's third tick, and its first list of keepers in its fourth. `is_hidden_by_images` looks for a list only in the tick and before it. It found none, and took all other plants for keepers.
One of those still had the tick.

**What was tried.** Only a print of the lists and the disks at the failure. The check was not changed, so the seed still fails, and it is the only test.
