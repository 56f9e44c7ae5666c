# A plant that falls behind must be able to catch up

[The scheduler](scheduler.md) has since replaced the spacing that this entry tunes.

At `ae78556` a storm delayed holds by 117 s, and a split took 72 s to converge. We had explained the first by reasoning, and the second as
"no one cause". Both explanations were wrong or partial. This time each plant logged percentiles of every queue, lock and sync each
5 s, and we profiled it while it was failing. Every figure is of one run, and only the runs that the manual reports were checked to their end.

## After a split

Eight plants on one machine, two cores each, were split in halves for 60 s under the reference load.

| found | change |
| --- | --- |
| The state machine's thread was busy 88% of the time, half of that in walking a keeper's shelved ticks to see whether they had a gap | The room keeps *stretches* of ticks, so the answer takes a few lookups |
| That thread also took the shelf's lock for each tick, and the shelf held it through its syncs | The list of contents has a lock of its own |
| In the first 5 s a plant verified 70,000 ticks and admitted 14,000. It pulled whole chains one by one before it noticed that it lagged | It lags from the first comparison that shows 4,000 ticks, and ignores pushes meanwhile |
| The stream was spaced like a storm's shifts, at 50 ms for each 400 KiB | Streams are not spaced |
| The gap between ticks followed the plants *in reach*, so a split made more ticks to catch up on | It follows the plants known |

Catching up went from about 19 s to about 7 s, and the worst 5 s of receipts from 2,057 ms to 66 ms. The changes went in together.

With 40 plants and a split of 120 s, converging went from 72 s to 44 s, which still misses 22 s. The ten plants that were cut off took 20 to 54 s
to show every hold. In a further run, five of them had under a fifth of a core idle, and admitted 3,000 to 7,000 ticks a second. One profile gave verifying 38% of a
core, committing 27%, HTTP and TLS 25%, the tunnel 20% and the state machine 16%. Of the committing, a third checks ticks a second time, since each was prepared
before the earlier ones of its batch were added.

## In a storm

**What the machines do.** A virtual machine that fills its two cores loses 20 to 35% of a core to its host, and all its work slows when its
neighbours are busy. So work of low priority is not free, and a plant's orders can come to need more than it has.

Runs with 8 to 17 plants, and then 40, showed five ways in which a little overload became a collapse:

1. **Waiting ticks were retried one step at a time.** A batch had the chains whose cause had come, and others only if they were under a
   second old. Once a plant was a second behind, it made about ten steps of dependency a second, while the busy lanes made more. One
   plant's backlog grew to 13,000 ticks. Now every chain that lacks an entry is in the batch.
2. **A lagging plant then fetched everything in one peer's order,** which put its ticks behind 2,400 shifts that no tick needed. It admitted
   about 8 ticks a second for a minute or more. This, and not a stalled plant, is the likely cause of the 117 s. Our first fix left out the shifts
   only until a stream had failed, and under overload one nearly always has. Now a flood of queued shifts is always left out.
3. **Comparing cost more, the further behind a plant was.** With 2,500 shifts on their way, each comparison listed them all, on the socket
   that ticks use. The largest plant's network tunnel took 34% of a core, and its keepers' answers 500 ms at the median. Comparisons are now 4 ms
   apart for each such shift.
4. **Announcements were a packet each,** to 39 plants, and a waiting order told all of them to hurry, even those that had the shift and then
   answered. They now gather for up to 150 ms, and only plants that lack a shift are hurried.
5. **The spacing of imports had a ceiling that ignored the orders.** With orders 15 s late, imports went on at 25 a second. Late orders now raise
   it to 100 ms, and answers to work lists are spaced too.

A plant that stalls is also waited for 20 ms longer for each shift that is spreading. No real run gave up on a plant, so only a simulated test
shows this to matter.

## What did not work

| with 40 plants | result at the largest plant |
| --- | --- |
| An answer charged its true cost of 5.5 shifts, and 25 ms a shift everywhere | Two runs, before fixes 2 and 3. In one, receipts reached 31 s. In the other, 2.8 s |
| 38 ms a shift everywhere, with all five fixes | Receipts reached 19 s while the other 39 were busy, and the storm took over 180 s |
| 52 ms at plants with few orders, and the largest plant on the machine that had lost least to its host | The checked run in the manual of `aabd7c5` |

The last step changed two things, and we do not know their shares. **So the storm's result depends on the largest plant really having its two cores.**

**Still missed: receipts in a storm.** The largest plant's orders and others' ticks take about 1.4 cores, with the tunnel and the load generator.
Its 3,000 imports take about 27 s of processor time and its 600 answers about 36 s, which within 180 s leaves too little to spare. Sending
some of its tablets to a neighbour for their lanes would help most. It needs a new message, and was not built.
