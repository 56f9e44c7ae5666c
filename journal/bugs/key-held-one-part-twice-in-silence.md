# One key held one part twice, in silence

A model that tested `b026280d` found it. With the archives away, a second hold was accepted under the key of a dropped one.

**Cause.** The plant cannot tell that from a retry, and must not refuse a hold.

**Fix.** It looks the key up once the part can be read, logs a clash, and names it in the status.

**Test.** `cold::a_key_that_a_hold_took_again_with_a_dead_archive_is_reported_and_a_retrys_is_not`.

**Cost.** One fetch for each such hold. A restart during the outage forgets the look-ups that are due.
