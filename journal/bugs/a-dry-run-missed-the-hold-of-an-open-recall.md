# A dry run missed the hold of an open recall

- **Found by:** A model that tested b026280d.
- **How it showed:** An order that stated a recalled lot for a released part showed no change, and then made an escape.
- **Cause:** Only an order that released a part or changed a recall had its lanes paid what they were owed.
- **Fix:** Every lane that the order writes is paid.
- **Test:** `a_lot_that_an_order_states_holds_its_part_only_if…` in `crates/runtime/tests/replica/lots.rs`.
- **Cost:** None.
