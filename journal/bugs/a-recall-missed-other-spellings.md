# A recall missed other spellings of its lot

- **Found by:** A model that tested b026280d.
- **How it showed:** A recall of `heat=H-9` left `h-9`, a trailing no-break space and the name `"heat "` released.
- **Cause:** Names and texts were compared and hashed exactly.
- **Fix:** Recalls, listings and tables compare and hash the plain form of a field. That also lets the pages find `work_order` as "work order", and a listing find a name with `=`.
- **Test:** `a_recall_and_a_listing_reach_every_spelling_and_the_lines_of_a_plan` in `crates/runtime/tests/replica/lots.rs`.
- **Cost:** See [finding a lot](../finding-a-lot.md).
