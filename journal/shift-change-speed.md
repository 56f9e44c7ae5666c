# Shift change: the bottleneck as it moved

The baseline is `ed41364`, the first commit at which 8 plants
and 100 tablets with 50,000 patches each, under 1,000 orders a second, ended with one history hash.

**The rig for tuning** was 8 plants on 2-core virtual machines of their own, at three sites 25 to 210 ms apart, with
the reference fleet's whole load on each: 250,000 patches and 4,000 orders a second for 60 s, on 21 million earlier entries.
The machines' network runs through a tunnel that takes about 7% of their cores, and so does the load generator. Two runs
of one binary differed by up to three times in their worst 10 s, so only large changes below mean anything.

## 1. Loading one run decoded its whole frame

At the baseline the largest plant fell behind its 800 orders a second: receipts had a p99 of 19 s, and catch-up 3.3 s. A
quarter of all samples were in the allocator.

*Wrong guess: it is the allocator.* The allocations were there because a cold part's six runs lie in six frames, and taking
one run out parsed and hashed every run in its frame, up to 256 of them. The log has its own checksums, so that check bought
nothing. A frame is now only decompressed and skipped through, and its leaves are hashed when a proof is wanted. With that
and mimalloc, receipts went to 459 ms and catch-up to 2.1 s. mimalloc was then dropped for a tablet's sake
([allocator.md](allocator.md)).

*Tried and dropped: huge pages.* Plants at one site used 48 s of CPU with them and 51 s without, within the noise, and
100 MiB more.

## 2. A tick did its own loading

Timing each phase of the slow ticks showed two things that were not the suspects, which had been fsync and the commit
lock. Loading lanes took 0.5 to 1 ms an order, on the one thread that all orders pass through. And looking through a
settled shift's 400 lanes for joins stopped orders for 25 to 60 ms, once a second.

Both now happen in jobs of their own, before the tick. Pushed ticks that no keeper waits for also gather for 20 ms and
share an fsync. In the next run the other plants' p99 was mostly 40 to 150 ms, and the largest plant's 60 to 440 ms, with
its machine 83% busy and a flat profile: a fifth loading and folding lanes, a fifth in system calls, a tenth verifying.

## 3. A storm put ticks behind bulk after all

600 tablets in one second, on the same rig. Receipts went to 5 to 23 s, holds to 26 s, and four plants had not recovered
40 s later. Three causes fed each other:

- **Suffixes that jump the queue were imported on the ticks' threads.** "Urgent" had been taken to mean one thing. They now
  go first among the other imports, and never among the ticks.
- **A plant was out of reach 2 s after an order began to wait.** In a storm every plant is that slow, so ticks built on what
  most plants lacked, and were deferred there with all that followed. A plant now stays in reach while it is admitting
  anything at all, unless it is for 10 s among the last tenth. An order also hurried every unsettled suffix on its lane,
  hundreds of them on a busy part, where one failure is enough to change a verdict. It now hurries the oldest two, and one
  more every 250 ms.
- **Each lane that a tick opened looked through every deferred suffix.** With thousands of deferred ticks that was 12% of the
  machine, and made more of them. They are now indexed by part.

Proofs were a sixth of the largest plant's time too, since a proof hashes its whole frame. Frames of short runs now hold
about the square root of their pack's items.

Afterwards, in two runs, all 30 million patches were everywhere in 23 and 21 s, and every plant's receipts were back under
200 ms as soon as they were. During the storm their p99 was 150 to 800 ms, and holds' was under 0.8 s at six of the eight plants
and 2 to 10 s at the other two.

## 4. A lost announcement

On one machine, one order waited 8.9 s for patches that were everywhere within 1.5 s. A plant that had just committed a suffix,
and whose core had not yet heard of the commit, dropped another plant's announcement of it. It then never learned of that
holder, and only the 10 s rule ended the wait. This was found by reading and not reproduced. Since the fix, the longest wait in
three runs was 78 ms, where the baseline's was its 2 s timeout in each.

## 5. The storm again: who holds the lock, and who is waited for

**The rig** was now one machine, with 10 plants pinned to two cores each, their disks in memory with 0.6 ms added to each
fsync, and delays of 0, 60 and 210 ms put into the transport by a patch. Timers around every lock, queue and job gave
percentiles for each 15 s. The load was half the reference storm: 1,500 tablets, under 4,000 orders a second. One run each.

| | `e377cf2` | `8cf8d77` |
| --- | --- | --- |
| receipts p99, the largest plant; the others | 24 s; 147 ms | 89 ms; 83 ms |
| holds, p99 | 17.5 s | 219 ms |
| orders that waited, the longest | 42.5 s | 12.1 s |
| until all were caught up | over 70 s | 37 s |

Four things changed together, so their shares are not known.

- **A niced thread held the commit lock.** Ticks waited up to 190 ms for it. Now only verifying is niced, and two threads of
  ordinary priority commit.
- **The slowest plant was dropped from reach for being last.** It was the largest, with a long queue and admitting 35 suffixes a
  second, and all ticks then stood behind that queue there. A plant now has to be slow as well as last.
- **Each plant took hurried suffixes in an order of its own**, so each was somewhere at the back. They now go in the order of
  asking, shuffled by two seconds so that not all ask the first holder.
- **Every blocked order was judged again together**, in ticks of 512 that ordinary orders waited behind. Each is now woken by the
  suffix that it waits for, 64 to a tick. The load generator also allowed only 512 requests in flight, which blocked orders used up.
  That part of the 24 s was the generator's.

## 6. Ticks cost more than the orders in them

On 19 two-core machines, receipts had a p99 of 256 ms. Timing each machine when idle showed no slow ones. But the plants with
the worst receipts were those whose processors had been taken away most, up to 10 s of a 60 s run, in bursts. Only spare capacity
helps against that, and the largest plant had 16%. Half of its work was for other plants' ticks: 1,700 a second, of two orders
each, and each with a packet, two wake-ups and a signature. See [tick-spacing.md](tick-spacing.md).

*Wrong guess: ticks wait for a lane's lock, held by a niced thread.* A timer on that lock counted one wait in 15 s.

## 7. Ten minutes are not ten times one

The first run at the reference size, with 38 plants, was close to every target for three minutes: receipts 115 ms, holds 592 ms.
Then the largest plant fell behind, and never recovered: 244 s. Every run before had lasted a minute or less. By the end the busiest
part has 39,000 runs and the thousand busiest 600,000, and they no longer fitted in memory. See [folded-lanes.md](folded-lanes.md).

## 8. The whole storm

These are with 40 plants on machines of their own and 3,000 shifts, one run each. The rig of section 5 had shown none of it.

| build | until all had caught up | receipts, p99 |
| --- | --- | --- |
| Imports at a low priority | about 105 s, unchecked | 35 to 50 s at the largest plant, 700 ms at the others |
| `89ed6e7`: imports spaced | never | |
| `c2aac0a`, and the largest plant on a quieter machine | 219 s | 868 ms at the largest, 140 ms at the median plant |

- **A low priority was not enough.** We expected a stricter scheduling class for imports to protect ticks, and it did not. An import
  also brings work that has no priority: its packets, its write, its turn at the commit lock. Imports are now spaced by 8 to 50 ms a
  shift, further while ticks are slow. This trades the storm's length for receipts, and both still miss.
- **A plant far behind never recovered.** In the second run the largest plant's host took 95 s of processor time away. Plants' chains
  build on each other, so each chain that it pulled was verified, deferred, dropped for lack of room, and pulled again. With 4,000
  ticks waiting, a plant now stops pulling and follows one peer's log, which is in a causal order. The third run never got that far
  behind, but the split below did. The simulator passed 5,000 seeds with the threshold lowered to one.
- **The largest plant sent each of its shifts to nearly everyone.** It now tells three near plants first, and the rest 150 ms later.
- **It was also a keeper**, and committed at once for others. A busy keeper now lets pushes gather, since a writer needs only some of
  its four.

Holds in that storm took 117 s. We put that down to ticks that had stopped waiting for a stalled plant. That can happen, but
[overload.md](overload.md) found another cause.

## 9. After a split, a backlog cost its square

Ten of 40 plants were cut off for two minutes under the full load. At `c2aac0a` the fleet had not converged six minutes after the
split healed, when the run was stopped. The largest plant lost power meanwhile, and was not ready again in the four minutes that were left.
Keepers had shelved up to 17,000 ticks each. Profiles of two plants showed almost no importing, and three costs that small fleets hide:

| cost | share of the machine | change |
| --- | --- | --- |
| Each commit settled every tip that was owed of its writer, and each tip walked that writer's whole backlog to find a gap | 45% at one plant | One walk, once for a batch of commits |
| The search for lost causes compared each waiting tick with all the others | 36 and 43% | Past 256, it takes 32 at random from the fronts of their lines |
| A plant that was not ready worked out why for each order, through 6,000 enrolments | 32% at the other | The reason is kept |

With all three, at `3e17bd6`, the same faults gave 72 s to converge, and the plant was ready in 3 s. Their shares in that are not
known. The sample is random because a fixed first few can starve the rest, as in [lost-causes.md](lost-causes.md). With both of its
limits lowered to one, the simulator passed 5,000 seeds. No test in CI builds a backlog of this size.

[overload.md](overload.md) goes on from here, and [zeros-ahead.md](zeros-ahead.md) has the cost of a sync.

## The baseline against `dfe19d8`

```sh
twinlaw fleet --plants 8 --tablets 100 --patches 50000 --order-rate 1000 --duration-s 20 --thorough-plants 0
```

The two builds ran in turn on a quiet 32-core machine. Each cell is the median of three runs, with their range.

| figure | `ed41364` | `dfe19d8` | ratio |
| --- | --- | --- | --- |
| Catch-up, p99, ms | 303 (250 to 303) | 156 (143 to 164) | 0.51 |
| Reconnect until saved, p99, ms | 68 (60 to 70) | 63 (61 to 68) | 0.92 |
| Order to receipt, p99, ms | 22.5 (17.9 to 23.0) | 15.4 (14.8 to 15.4) | 0.68 |
| Hold readable at every plant, p99, ms | 29 (26 to 34) | 32 (24 to 36) | 1.10 |
| Reading of an ordinary part, p99, ms | 12.3 (11.0 to 13.3) | 3.8 (3.8 to 4.4) | 0.31 |
| A plant's peak memory, MiB | 297 (271 to 299) | 133 (131 to 135) | 0.45 |
| The largest idle tablet, MiB | 26.2 (26.1 to 28.2) | 13.3 (13.1 to 13.5) | 0.51 |

Saving and holds differ by less than the ranges.
