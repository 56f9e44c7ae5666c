# Half a shift was sent with an offer

A tablet sends its latest suffix with its offer, if that is small. But a tablet whose journal is full seals it without ending the shift, and such a suffix was sent too.
The plant rightly refused it, and the sync failed with `refused` although nothing was wrong. Nothing was lost.

A tablet now encloses only a suffix that ends a shift. Seed 44 of the simulator found this. It is among the tests, and fails without the fix.
