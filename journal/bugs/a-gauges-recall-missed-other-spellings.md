# A gauge's recall missed other spellings

- **Found by:** The model that mended the spellings of lots.
- **How it showed:** A recall of `G-7` left a part released that was measured with `g-7`.
- **Cause:** As for lots, names were compared and hashed exactly.
- **Fix:** Recalls go by the plain form, and write a void for each spelling that a lane has.
- **Test:** `a_recall_of_a_gauge_and_its_end_reach_every_spelling` in `crates/runtime/tests/replica/lots.rs`.
- **Cost:** One more term for each gauge of a part, in the catalogue and the archive. See also [finding a lot](../finding-a-lot.md).
