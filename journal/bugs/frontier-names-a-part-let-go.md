# A frontier gave a lone note as a part's whole lane

**Found by** a model that tested `b026280d`.

**How it showed.** After a note on a part that was let go, a plant read half of a two-part hold at the tablet's frontier.

**Cause.** The frontier knew only one of the two reasons for withholding a part.

**Fix.** Its `only` leaves out such parts, so a read of them gets 400.

**Test.** `showing::a_part_that_was_let_go_is_in_no_view_until_it_is_back_and_the_feed_then_names_it` in the simulator.

**Cost.** Such a frontier lists its parts twice.
