# A sync stopped at a full first peer

The tester `clients`, a model, found it. With two `--peer` options and a full disk at the first, every sync failed.

**Cause.** The next address was tried only if the last could not be reached.

**Fix.** It is also tried after any deferral. The error has the reason of each peer. This matters more now that a plant which is catching up defers syncs.

**Test.** `founding::a_sync_goes_on_to_the_next_peer_if_the_first_cannot_serve_it`.

**Cost.** A sync that is deferred everywhere visits every peer before it fails. Its counts are those of the last peer.
