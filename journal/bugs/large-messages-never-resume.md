# Causes, plans and long statements began again at each break

**Found by** an earlier tester, a model.

**How it showed.** Over a link that broke every 60 to 256 kB, a tablet never gave a plant 1 MB of causes, never got a plan of 400 kB, and never finished stating a list of 20,000 parts.

**Cause.** A download of causes had no key to be kept under. Only the body of a chunk was sent in fragments, and plans are in its introduction. A statement was dropped with its link.

**Fix.** Causes are kept as other suffixes are. A long chunk is cut whole, and a mark says how many of a body's plans have come. A long statement goes in fragments that the peer keeps by their hashes.

**Test.** The two in the simulator's `delivery/resuming.rs`, and `plans_that_are_longer_than_a_link_carries_between_breaks_arrive`. A test of plans in the simulator passed without the fix,
since a reset there may still deliver all that was on its way.

**Cost.** A statement of over 32 KiB takes a round trip more, and the peer keeps up to 128 MiB of them for an hour. Three messages.

**Also tried, or left.** A plan comes again after each break while later runs cite it, so such a download is slow, but it ends.

**Later.** The plant's fingerprints at a first contact were one message, of 8 bytes a lane. They now come in pages, which the tablet keeps in memory. On the next link it sends the sum of those in place of its own, so
the plant repeats only the groups that it had not sent, or that have changed. The test is `fingerprints_go_on_after_a_break`.
