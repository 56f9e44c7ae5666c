# A recall stopped at a name that starts with NUL

- **Found by:** A model that tested b026280d.
- **How it showed:** It was `applied` after 4,096 holds, and held no later part.
- **Cause:** One text held both the next name and, as a leading NUL, whether the archive was next.
- **Fix:** That is a field of its own. Open recalls are listed again after the upgrade.
- **Test:** `a_recall_goes_on_past_a_page_that_ends_at…` in `crates/runtime/tests/replica/lots.rs`.
- **Cost:** One more sweep for each open recall.
