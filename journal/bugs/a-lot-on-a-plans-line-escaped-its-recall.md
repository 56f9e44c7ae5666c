# A lot on a plan's line escaped its recall

- **Found by:** A model that tested b026280d.
- **How it showed:** A reading showed `heat=H-9` on a line of the plan. The heat's recall and listing passed over the part, and its release was accepted.
- **Cause:** Recalls, the catalogue and the archive took fields from entries alone. A line's are in the plan.
- **Fix:** All three take the lines of every plan that the part has had, and so does the check before a release. Readings are unchanged.
- **Test:** `a_recall_and_a_listing_reach_every_spelling_and_the_lines_of_a_plan` in `crates/runtime/tests/replica/lots.rs`, and the last two tests of `crates/archive/tests/archive.rs`.
- **Cost:** See [finding a lot](../finding-a-lot.md).
