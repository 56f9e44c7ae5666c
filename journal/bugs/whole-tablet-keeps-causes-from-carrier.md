# A whole-history tablet kept a shift's causes from a carrier

**Found by** an earlier tester, a model.

**How it showed.** A tablet that followed everything had deferred a shift, and saved its causes. Its syncs with a carrier succeeded, and the carrier brought a plant the shift without them.

**Cause.** The causes were loose lanes on its shelf, and a work list is answered from the log alone.

**Fix.** A carrier that still lacks a suffix's entries after that answer asks for its causes as a plant does, and admits them. If they could show it half of an order, it refuses them and the sync fails.

**Test.** `a_carrier_takes_the_causes_that_a_whole_history_tablet_has_not_admitted`, in the simulator's `delivery/carriers.rs`.

**Cost.** A carrier checks such a suffix once more, and asks again at each sync until it has the suffix's entries.
