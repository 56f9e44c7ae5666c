# A full plant that restarted blamed its keepers

**Found by** a model, as a tester's lead. A model then reproduced it as developer.

**How it showed.** The plant had no room for the orders that it had missed. Its status said that it waited for its keepers, and advised retiring them, though all three were running.

**Cause.** The plant cannot start before it has its keepers' history, and the advice did not ask why it lacked that.

**Fix.** While its disk refuses other plants' history, the plant names that in place of the advice. It starts once it has room, as before.

**Test.** `cases/disk/full_plant_blames_its_keepers.py`
