# Comparing took the cores of a site that had fallen behind

## The problem

On [the working day at full size](working-day-at-full-size.md), one site fell over a minute behind. At one of its plants, 37% of the busy time went in looking up tips that comparisons had shown, and imports got under 5%.

**We first guessed that 39 peers showed that plant what it lacked.** But a tip that is newer than a plant's own needs no look at the index, and nearly all of that time was in the index. So this plant was *ahead* of the peer that it compared with.
The 39 others are no burden either: each probes one peer at random, so a plant gets one to three probes a second in a fleet of any size. From the code and the profile we infer three causes.

1. A mate that had left a backlog to its hub probed the hub at every sweep, 20 to 100 times a second, and did not wait for the answer. A slow hub got a heap of probes. A mate that had turned to a far plant, and had overtaken its hub, still probed it.
2. Whichever end was ahead looked up each of the other's thousands of older tips, every time, since only the index can tell an old tip from a fork.
3. Each such look-up searched every segment of the index, unless the seal's row was still in memory.

## The changes

| change | what it bounds |
| --- | --- |
| **Respite.** A plant that lags probes no link during a comparison, nor afterwards for 50 µs for each hash or tip that it carried, up to 1 s. A probe with no answer counts for 300 ms. | With 6,000 chains differing, about one comparison a second on a link |
| **Sample.** Of the older tips in one message of a probe, 64 are looked up, drawn at random. The comparison that opens a link, or follows a short stream, still looks up all. | Look-ups do not grow with the lag. A fork differs for good, so a later comparison finds it. |
| **Gap.** While its stream runs, a lagging plant leaves up to 1 s between its own probes, in place of 0.3 s. | Tips that every link would collect, and that the stream brings anyway |
| **Newest.** The search for a seal stops at the newest segment that has it. | A recent seal costs one or two segments |

No message has changed. **The floor** is one comparison for each stream, which lists each differing tip once each way, and no look-up at all.

## Measurements

`crates/sim/examples/lag_cost.rs` has a site of four catch up on moved chains and 1,500 ticks while its hub's jobs are slow, and counts 15 s of virtual time. Each change was switched on alone in one build.
Any change gives a seed another course, so the figures vary much from run to run.

| 1,000 tablets, one seed | probes at the hub | MB of comparisons at the hub | at its three mates | mates level after |
| --- | --- | --- | --- | --- |
| Before | 183 | 18.7 | 30.7 | 11.1 s |
| Respite alone | 112 | 11.9 | 14.7 | 11.1 s |
| Sample alone | 275 | 18.4 | 47.1 | 13.5 s |
| Gap alone | 282 | 20.7 | 27.0 | over 15 s |
| Newest alone | 183 | 18.7 | 30.7 | 11.1 s |
| All | 82 | 8.3 | 19.5 | 11.2 s |

- With 300 tablets, over ten seeds, the hub's comparisons took 4.3 MB before and 2.7 MB after, and the mates' 6.7 and 5.1. In one seed the hub's were more, and in three the mates'. The mates were level after 8.7 s before and 8.4 s after, and later than before in four seeds.
- The gap alone was never quicker in four seeds, and slower in three. Beside the respite it cost no time that we could see, and took about a third off the hub's bytes.
- In a scripted test where mates wait for their hub, the busiest plant has 32 probes in 3 s, and had 196.
- **The gains of the sample and of the shorter search are not measured.** They save only computing, and the cores were shared and so full that one run's real time varied twofold. The simulator's index is also far smaller than a real plant's.
  At 3,000 older tips the sample spares 98% of the look-ups, by arithmetic.
- Computing takes no virtual time, so the simulator cannot show the heap of probes that slows a hub further. None of this has run at full size.

The respite first held for every plant, and the figures above are of that build. It changed whom a healthy plant probes, and a scripted test of a slow hub then saw 4,085 bytes from a mate, where it allows 4,000.
A healthy plant's gaps already grow with what differs, so the respite now holds only while a plant lags.

We did not build a cache of tips that are known to be held. It would be exact, but a peer that is catching up shows other tips each time, and it would need ending whenever the index is damaged.

## A waiting plant walked every enrolment

A plant that was not yet ready listed all 6,000 enrolments three or four times in each turn, to find the few dozen plants. That was about 45% of its busy time: 33% for its own declarations, and the rest for the plants with ticks.
The store now lists the plants apart, so each of those walks has 40 steps in place of 6,000. We did not time it.

## A second reading

A model that had not written this read it for wrong answers, and found none. It ran no further test.

- Only the comparison that opens a link says what a plant is owed, and that one looks up every tip. A sample always has each newer tip, and each rival of the same height.
- A fork below a plant's own tip is found with a chance of 64 in the number of older tips, each time, and for sure once the peer is nearly level.
- A comparison that gets no answer keeps a lagging plant from probing that one link for 15 s.
- The search for a seal leaves out the same rows below the floor as before, and a seal has only one row above it.

## What is left

- A mate waits for its hub as long as the hub gains at all, up to the tip that it first saw. So a hub whose host takes its cores still holds its site back.
- We have no profile of the largest plant that did not recover from a power loss. Its cores were full and its state machine took 0.31 of one, so comparing cannot have been the whole cause.
- Converging after a split is not changed. The window is 64 kB for each millisecond of the round trip, and [the limit is the hubs' cores](mates-after-a-split.md). Comparing took 2 to 3% of the busy time there.
