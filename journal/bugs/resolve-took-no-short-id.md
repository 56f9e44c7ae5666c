# `resolve --entry` took no short id

- **Found by:** A model that tested f2223b22.
- **How it showed:** The id that `why` prints was refused.
- **Cause:** The command never completed ids, and `entries` was not among the fields that are completed.
- **Fix:** Both now are, also for `twinlaw order`.
- **Test:** `…resolve_takes_a_short_id` in `crates/cli/tests/end_to_end/views.rs`.
- **Cost:** None.
