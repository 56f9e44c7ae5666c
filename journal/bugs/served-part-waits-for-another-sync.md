# A served part stayed withheld until the next sync

It cost time. No answer was wrong.

**Found by** a fault run. A part joined a tablet's list, and the list grew again during the next sync. That sync succeeded, but the tablet still withheld the part.

**Cause.** `on_list_fetched` ended the wait only for the very list that had been fetched.

**Fix.** The parts that are on both lists now count as served, unless the tablet has meanwhile asked some peer for the later list. They came in one answer, so they agree with each other.

**Test.** `delivery::between_tablets::joined_parts::a_part_that_was_served_is_shown_though_the_list_grew_again_during_that_sync`.
