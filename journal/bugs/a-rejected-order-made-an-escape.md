# A rejected order made an escape

- **Found by:** A model that tested b026280d.
- **How it showed:** An order gave a released part a recalled heat by mistake, and released its assembly. It was rejected, and the part stayed held.
- **Cause:** The recall's hold was committed before the order was judged.
- **Fix:** The hold is provisional within the tick. If the order is rejected, it is written between plain holds and their lifts instead, and if it is not written at all, nothing is. A hold in memory alone would make the receipt false when it is judged again. A refusal with no receipt would break programs that expect `open-hold`.
- **Test:** `a_lot_that_an_order_states_holds_its_part_only_if…` in `crates/runtime/tests/replica/lots.rs`.
- **Cost:** Such an order is judged up to three times, and leaves two more orders in the trail.
