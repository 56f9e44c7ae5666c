# A carrier kept shifts that plants had archived

**Found by** the outside checker, in seeds 82110 and 82111 at `cc0b3381`.

**How it showed.** A tablet kept 35 carried shifts and offered them at every sync, although four sound plants at two sites had them. A sync with nothing missing took 1,768 bytes, where P7's check allows 1,000. Nothing was lost.

**Cause.** To spare fetches, a plant looked only in its log when it worked out which seals a second plant has. So it never said that of a seal below its floor, even just after that plant had told it so.
The simulator's check of P7 allowed for whatever a tablet still carried.

**Fix.** The offered seal, which the plant has just looked up anyway, may be in the archive. Only seals before it are still not worth a fetch.

**Test.** `budgets::a_carrier_lets_go_of_shifts_that_plants_have_only_in_the_archive`.
