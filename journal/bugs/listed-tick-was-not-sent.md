# A piece was adopted while another plant had its tick

**Found by** the simulator, in seed 100201358 of `losses`.

**How it showed.** A wiped plant adopted one lane of its own order as a piece, while its neighbour had the whole tick on its shelf.

**Cause.** The neighbour had listed the tick as stuck in the moment between two links. When the plant asked for it, its writer was in reach again, so it was no longer stuck and
the answer was empty. The neighbour then denied the pack, trusting that what it had listed was copied.

**Fix.** A plant sends whatever is named and still on its shelf.

**Test.** `stranded::a_listed_tick_is_sent_though_it_is_no_longer_stuck`. Without the fix, one part of the order is shown without the other.

**Cost.** None known.
