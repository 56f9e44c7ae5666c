# A sync succeeded at a plant that lacked what the tablet had let go of

**Found by** the simulator, as `budgets` 351. A model traced it.

**How it showed.** A tablet delivered all its shifts to two sites, and let go of them. It then synced with a plant that had been cut off all the while.
The first sync got 503, and each later one succeeded, though that plant had none of those patches. Nothing was lost.

**Cause.** The chain of such a tablet ends with a pack that has no entries. A plant calls a waiting suffix adopted once its log has all the suffix's entries,
which is true at once of an empty one. An adopted suffix fails no sync, since its gap is taken to be gone for good. Nobody had asked about this gap.

**Fix.** A plant asks the tablet and the other plants about the gap before an empty shift, as it does for any other. The tablet's syncs get 503 until the packs come or are gone for good.

**Test.** `no_sync_succeeds_at_a_plant_that_has_yet_to_get_what_went`, in the simulator's `budgets/gaps.rs`. The test after it shows that the refusal ends if every plant has lost those packs.

**Cost.** Such a tablet cannot sync with that plant while the split lasts, as was already so if it had any new work. If the packs are gone for good, its syncs get 503 until the plant has heard that from every other. It then [remembers it](restart-forgets-a-closed-gap.md).
