# A deep read called a whole order one-sided

**Found by** the tester `laws`, a model.

**How it showed.** After one order had released a component and its assembly, a deep read on a tablet, or at a basis or a frontier,
said that the component's lane lacked that order.

**Cause.** The read collected only the orders whose receipts name another lane. The component's receipt names none.

**Fix.** It collects every order of the lane.

**Test.** `an_order_that_names_no_other_lane_in_a_component_is_held_there_all_the_same`, in the runtime's `reads.rs`.

**Cost.** Such a read decodes every order of the lanes that it reads.
