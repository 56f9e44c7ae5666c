# A carrier with many shifts overflowed its own queue

**Found by** the tester `tablets`, a model.

**How it showed.** A carrier with twenty shifts and large photos could not sync over a sound link.

**Cause.** Sixteen transfers each had a window of 4 MiB, which together passed what may be queued for one peer.

**Fix.** Past 16 MiB on a tablet's link, each transfer has only one batch out. Any data on such a link also counts as progress for the transfers
behind it.

**Test.** `a_carrier_with_many_shifts_keeps_within_its_links_queue`, in `transfer/tests.rs`.

**Cost.** Less may be in flight on one tablet's link.
