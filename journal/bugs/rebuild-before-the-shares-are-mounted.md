# A plant that was rebuilt before its shares were mounted orphaned all old history

A model that tested `b026280d` found it. The plant was ready and empty, and its new eras replaced the old certificates.

**Cause.** It read the archives once in a life, and took empty folders for empty archives.

**Fix.** Each round reads [each place's record](../one-record-for-each-place.md). A plant that has lost its store waits while all its places are bare. No certificate is replaced by one of another line.

**Test.** `eras::a_wiped_plant_waits_for_shares_that_are_mounted_late`.

**Cost.** A lone plant that loses its disk before it has ever used its archives must start once without them.
