# Restored founders took themselves for the whole fleet

- **Found by:** Models that tested restores and membership.
- **How it showed:** The first plants were restored to before the others joined, and were cut off. They released a part that most of the fleet held.
- **Cause:** A doubt ended once a plant had heard all the others on its list, though every one of them was restored too, or there were none.
- **Fix:** The roster notes that its list may be outdated, and no release goes by such a list. A counting plant with its own disk ends that, and so does an operator.
  So does a tablet, since tablets keep the list of plants that they were last told. An earlier try without tablets was undone, as a restored fleet of one then always needed an operator.
- **Test:** `in_touch::restored` in the simulator, and `restored_founder_releases_alone.py` and `restored_founders_release_together.py` in `cases/members`.
- **Cost:** After a restore or a move of every plant, releases wait for one tablet's sync or for `--start-alone`. The case `lost_trusted_seal_cannot_be_given_up.py` has revoked its only tablet, and now gives that option.
- **Later:** A tablet's word proved wrong in three ways, and [is no longer enough](tablet-confirmed-an-outdated-list.md).
