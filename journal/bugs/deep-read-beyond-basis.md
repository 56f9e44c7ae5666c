# A deep read showed a receipt beyond its basis

**Found by** the tester `laws`, a model.

**How it showed.** One plant rejected an order that released a component and its assembly, and another accepted its retry. A deep read
at the basis of the rejection gave the component as in work, and as released once the other plant's receipt had arrived.

**Cause.** The read found an order's run in a component's lane by the order's id and its parents. Each plant's copy of a retried order
has those.

**Fix.** It also compares the writer and the nonce, as judging a receipt again does. So does `one_sided`.

**Test.** `a_deep_read_at_a_basis_leaves_out_another_plants_receipt_for_a_retried_order`, in the runtime's `reads.rs`.

**Cost.** None.
