# Connected tablets share commits

**Problem.** 500 tablets that each send a patch a second had run well. With 2,000, on two plants, receipts had a p99 of 23.6 s and only 63% were on two
plants. Every answer was right.

**Most of that was the rig.** All 2,000 tablets shared the plants' disk, and the load average reached 680. With their folders in memory, the same
code (`297e3bf`, one run) gave 1.02 s for receipts and 2.16 s for a patch. That is still ten times the target, and a profile and reading showed why.

| cost of each patch | change |
| --- | --- |
| A job and an fsync of its own at the plant, in the pool of ten threads that ticks use | Tablets' suffixes of up to 4 KiB are imported in groups: one at a time, at least 5 ms apart |
| The plant asked its nearest neighbour for a second copy, and then pushed it the same pack. The neighbour fetched it as well | It asks only about a tip that it already held |
| The plant told the tablet that its own lane had moved, and answered a request that could bring nothing | A link that has just offered the pack is not told |
| The tablet rewrote its notes, with two fsyncs | At most every 10 s while it has a link. Losing a mark costs only bytes |
| Each statement, and each look at the other plants, walked every link | Each walks only its own few |

They went in together, so their shares are not known. In five runs receipts' p99 was then 135, 164, 328, 401 and 467 ms, and a patch's 61 to 1,210 ms, at a
load of 50 to 100 on 32 cores. One run before the 5 ms gap was added gave 217 and 82 ms, so the gap's worth is not shown.

**Why not gather them with pushed ticks.** Those have a queue and a shared fsync already. But a hand-over is a transfer, with its own flow control, outcome
and share of the shelf, and one that lacks a cause must be held durably. Grouping jobs, and not queues, leaves all of that as it was.

**What is left.** The slow receipts are mostly in the first second, when all 2,000 first packs come at once. Verifying is then 36% of the plant's time: a first pack
has five signature checks, two of them repeats. After that, the profile is mostly wake-ups, sockets and
fsyncs. Letting a tablet push a small pack unasked would save a round trip, and lift the limit of 48 fetches at a time. It was not tried.

## Passing values share a seal

A value that was sealed by itself cost every plant over 500 bytes. Values that are known to pass now wait until 1.9 s after the last seal. At four values a second, each then takes 92 bytes of a plant's log.

The wait counts from the last seal, and not from the first value. So a value that comes after a pause goes at once, where waiting would only have delayed it. A tablet that records every five seconds gains nothing, and loses nothing.
Part of what is left is the plant's own tick with the witness for each seal. Witnesses now [wait for a tick that is due anyway](values-ride-along.md), and the tablet's wait is 1.78 s.

A tablet now also [sends a small pack unasked](bytes-in-flight.md).
