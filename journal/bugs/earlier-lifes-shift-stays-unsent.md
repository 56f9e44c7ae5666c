# A shift of a tablet's earlier life stayed unsent

**Found by** a tester, a model, in seed 30016 of the runs that check the promises.

**How it showed.** A wiped tablet that was connected to a plant kept `unsent` at 5. A new link ended that. The record does not say which packs those were, so the cause below is the likely one.

**Cause.** The tablet followed everything, and had deferred its earlier life's shift from another tablet. The plant said that two plants had it, so it was not offered again. It was then admitted, and the shelf's mark was carried over only for other writers.

**Fix.** The mark is carried over for every writer.

**Test.** `a_shift_of_an_earlier_life_that_two_plants_have_is_not_unsent_once_it_is_admitted`, in the simulator's `delivery/between_tablets.rs`.

**Cost.** None.
