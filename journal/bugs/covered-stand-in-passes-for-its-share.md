# A covered stand-in passed for its share

A model found it as a tester. `mend` filled a bare mount point, and a running plant accepted it. The share was then mounted over it, and later had the only copy of a hold. A plant that was rebuilt with the share unmounted read the part as in work.

**Cause.** Nothing recorded which place was last in use at an address.

**Fix.** The file `addresses` in every archive now says so, with a version. A running plant that is free of doubt writes it once a place has the latest era, and `archive accept` writes it too. A place that is in use nowhere is a stand-in if the one last in use at its address is not among those that answer. A first version also doubted a surviving archive that was mounted at the lost one's path.

At first an operator's `accept` outranked all that plants listed later, so a tester got the same release from a folder that was accepted by hand and then covered. A version now begins with an era's number, and plants renew it at each era.

**Tests.** The simulator's `an_accepted_stand_in_does_not_pass_for_the_share_that_has_covered_it_since`, and `cases/archive/covered_stand_in_passes_for_its_share.py`.

**Cost.** One more small read in each survey, and a few small writes for each era.

**What cannot be told.** Suppose that every other archive is away from the share's return until all plants are lost. The folder and those archives then have the same bytes as if the share had been lost for good. To refuse both would be to refuse every rebuild after any replacement, with nothing that the operator could check. The same holds for a folder that an operator accepted while it was empty, and that no plant has seen since.
