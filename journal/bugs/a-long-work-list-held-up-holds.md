# A long work list held up holds

- **Found by:** A case under stress.
- **How it showed:** While a tablet synced a list of a million parts for the first time, a hold at that plant waited for seconds.
- **Cause:** The state machine put every part on its watch in one turn, and forgot a list in one turn.
- **Fix:** It does both [in slices](../short-lanes.md#a-long-list-no-longer-makes-holds-wait).
- **Test:** `cases/limits/long_work_list_holds_up_a_hold.py`, and `a_long_list_is_forgotten_in_slices…` in `crates/exchange/src/watch/lists.rs`.
- **Cost:** A job's trip between two slices of 4,096 parts.
