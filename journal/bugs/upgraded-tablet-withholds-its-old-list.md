# An upgraded tablet withheld its old list too

**Found by** a tester, a model, as a lead from reading. The case then showed it.

**How it showed.** Under 0.2.0-dev a tablet fetches its list, and changes to following everything while offline. After the upgrade it answered 503 for the parts of that list too, until it had synced.

**Cause.** The tablet has runs without their packs, so it [withholds](whole-tablet-shows-half-an-order.md) all but its old list. The first two releases kept no note of that list.

**Fix.** Their folders have two facts about the list. The parts in the last answer that brought runs were on it. And the saved tokens have its hash, which can confirm that it was just the parts with fetched runs.
The tablet shows the parts that either fact names, as stale. It would have done the same if its list had changed after the upgrade.

**What no fix can reach.** Take two tablets that have fetched A and B. The first goes on to follow A, B and a new part X, and an order holds A. The second follows A and X, and an order holds A and B. Both fetch one run, for A.
The first may show B, and the second would show half an order. The folders differ only in hashes: that of the list, which cannot be checked without the name X, and those of the order and its tick. So both withhold B, and one sync ends that.

**Cost.** Such a tablet copies those names for each read, until it syncs.

**Test.** `cases/upgrade/upgraded_tablet_withholds_its_old_list.py`
