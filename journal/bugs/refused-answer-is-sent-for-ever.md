# An answer that a tablet may not take was sent every two seconds

**Found by** the simulator's check that traffic dies down, in one seed of 4,000.

**How it showed.** Two connected tablets went on exchanging the same lanes, though no plant had anything stranded.

**Cause.** One had fetched newly adopted runs for a shorter list than the other's. The other had no link to a plant, and rightly refused them as possibly half of an order. It asked again after each
`list_retry_ms`, and each time stated its whole list and got the whole answer. Adoption was only how the first tablet came to be ahead: any order will do.

**Fix.** With another tablet the wait doubles at each failure, up to 30 s. It starts again when a lane moves there, when the list changes, or when any peer serves the list.

**Test.** `a_connected_tablet_asks_less_and_less_often_for_what_it_may_not_take`, in the simulator's `delivery/between_tablets.rs`.

**Cost.** If the other tablet becomes able to answer with no followed lane moving, that is noticed up to 30 s later.

**Left.** The answer is still sent in vain twice a minute, until a plant has been met.
