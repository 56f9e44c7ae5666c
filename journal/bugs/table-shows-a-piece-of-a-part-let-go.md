# A table showed a piece of a part that was let go

**Found by** a model that tested `b026280d`.

**How it showed.** `table` at a tablet listed a later passing value without the earlier failure.

**Cause.** It asked only about the parts that had joined the list.

**Fix.** A table leaves out each withheld part, as a listing does.

**Test.** `showing::a_part_that_was_let_go_is_in_no_view_until_it_is_back_and_the_feed_then_names_it` in the simulator.

**Cost.** None.
