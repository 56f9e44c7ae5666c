# An upgraded tablet withholds its old list too

This bug is open.

**Found by** a tester, a model, as a lead from reading. The case then showed it.

**How it shows.** Under 0.2.0-dev a tablet fetches its list, and changes to following everything while offline. After the upgrade it answers 503 for the parts of that list too. A sync with a plant that has their packs ends that.

**Cause.** The tablet has runs without their packs, so it [withholds](whole-tablet-shows-half-an-order.md) all but its old list. The earlier releases kept no note of that list.

**Why it stays.** The lanes with such runs could be taken for the old list. But the tablet may have followed A and B together, or B before an order on both and A after it. The second would show half of that order, and no note says which it was. So it waits. [A hash of the list](../what-a-tablet-cannot-know.md#the-old-list-of-an-upgraded-tablet) is all that the folder has.

**Test.** `cases/known/upgraded_tablet_withholds_its_old_list.py`, which is expected to fail.
