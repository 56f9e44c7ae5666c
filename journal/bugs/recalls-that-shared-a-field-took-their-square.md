# Recalls that shared a field took their square

- **Found by:** A model that tested b026280d.
- **How it showed:** Ending 8,000 recalls of one alloy stopped all orders for 26 s.
- **Cause:** Each was compared with all that had its first field, and each part with all that had any of its fields.
- **Fix:** An end finds recalls by the whole lot. A part finds only open ones, each under its rarest field.
- **Test:** `cases/limits/recalls_that_share_a_field_take_their_square.py`.
- **Cost:** Two more indexes in the lane of recalls.
