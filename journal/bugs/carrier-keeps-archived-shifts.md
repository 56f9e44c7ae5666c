# A carrier keeps shifts that plants have archived

**Open.** The outside checker found it in seeds 82110 and 82111, both with archives, at `cc0b3381`.

A tablet kept 35 carried shifts and offered them at every sync, although four sound plants at two sites had them. A sync with nothing missing took 1,768 bytes, where P7's check allows 1,000. Nothing was lost.

A carrier lets go once it is told that two sites have a shift. The guess, which is not confirmed, is that a plant cannot say so of a pack below its floor.
