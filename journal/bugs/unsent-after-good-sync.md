# A restored tablet counted as unsent what a plant had just sent it

**Found by** the tester `tablets`, a model.

**How it showed.** A restored tablet that followed everything fetched its earlier life's patches, and counted them as unsent after that sync.

**Cause.** Marks of delivery rose only for tips that the tablet had handed over.

**Fix.** They rise for packs that come from a plant too.

**Test.** `a_restored_tablet_with_two_branches_says_when_both_are_at_a_plant`, in the simulator's `delivery.rs`, which used to sync twice.

**Cost.** None.
