# A start believed the keepers of an abandoned branch

**Found by** the tester `known`, a model.

**How it showed.** After a restore and a wipe, a plant released over its own hold of two copies, though it held the declaration that named the keeper.

**Cause.** The store kept only the declaration with the highest seal, and that was on the abandoned branch.

**Fix.** The store keeps the last declaration of each branch. A start hears the keepers of each, and its own list takes over from them all. A note then closes them for this disk. Repeating a declaration in each tick until it was the highest is gone.

**Test.** `cases/stranded/abandoned_branch_names_the_keepers.py`.

**Cost.** The first start after a fork, and each start with a lost disk, also waits for the other branch's keepers.

**What else was tried.** Closing a branch in the history would need a new kind of item. A note is enough, because a disk that has it also has that branch's ticks.
