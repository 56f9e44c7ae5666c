# Plants that went back to before they had met waited for ever

Seed 41007547 of the simulator's theme `eras` found it. Both plants of a fleet went back to their first moments, and then stayed "catching up with era 2 of the archive".

**Cause.** A plant takes no era until it has a list of its fleet, which says who is revoked. Plants make their first list only once they are ready, and they were not ready without the era.

**Fix.** A plant with no list takes the latest era if it has signed that itself, and has heard all its other signers. In any other such wait, the status now says what ends it.

**Test.** The simulator's `plants_that_go_back_to_before_they_had_met_come_back_from_their_archive`. The fix costs nothing.
