# A tablet that had been suspended said that it was level

A model found this while reading the exchange for [the library](../a-good-guest.md).

A node that wakes late shifts each link's last sign of life forward, so that its own pause does not make its peers look dead. At a tablet that also kept `level` true, after a night with a hold unread. A device's sleep went
unnoticed altogether, since the steady clock stops with it. And a sync whose answer was already in the socket returned success after waking, without what had been ordered meanwhile. After a longer pause the sync failed as unreachable.

Now a tablet that wakes over a second late, or whose wall clock has gained a second on its steady one, takes no earlier link for level. The tablet replaces those links, and does a sync that was under way once more.

A ping on the old link would be cheaper, but a pong overtakes bulk data and so proves nothing about lanes. Ending every link at once would let a starved tablet never finish a large shift, so a link that is still opening may finish first.

**Test.** `crates/sim/tests/sim/resting.rs` suspends a sync at every 10 ms of its course. Seeds end with a suspension, and catch `waking-up-level.patch`. `clients/tablet/tests/test_guest.py` stops a real process.

**Cost.** A clock that is set forward costs a handshake. An idle tablet sleeps up to 5 s, so a frozen process notices only a stop of over 6 s. A shorter one is like the same delay in the network, which `level` never excluded.
