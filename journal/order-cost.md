# What an order costs at the largest plant

This goes on from [order-queue.md](order-queue.md) and [orders-as-history-grows.md](orders-as-history-grows.md).

## The problem

The largest plant has two slow virtual cores. At the reference rates it spent over 500 µs on an order, against a floor of 35 to 55, and at three times
those rates it was full. Its ticks also took about 10 ms each, on top of the wait for them.

**The floor was not reached.** An order's processor time fell by a tenth, and then we spent about half of that on answering sooner. With 16 orders a tick it is now 2 to 6% less than before. The profile is flat, and it looks like that of code which waits for memory:
an order runs through several hundred functions once, on three threads, and no function has more than 5% of the time.

## How it was measured

The machine had a load average of 70 to 270 from other work, and no hardware counters, so instructions and allocations were not counted. Two runs of one build differed by
more than most changes gain. So there were two rigs, both on 120,000 parts with the fleet's earlier history, and both with the wait for a tick fixed at 10 ms.

- **Side by side.** One plant of each build ran on the same two cores. A script gave each the same 16 orders in every round, in a shuffled turn, and read
  each thread's processor time. The orders were pairs like the fleet's, without revisions. These plants had no peers.
- **A fleet of five plants** at 6,000 orders a second, with `perf` on one of them. Shares of one profile were steadier than times.

The builds also had other changes to the store and the exchange, and none had link-time optimisation across crates.

| side by side, two runs | µs an order | HTTP | core | ticks |
| --- | --- | --- | --- | --- |
| Before | 260, 259 | 65, 64 | 33, 33 | 160, 161 |
| With the first six changes below | 230, 233 | 52, 53 | 33, 32 | 143, 146 |
| With loading ahead | 248, 242 | 55, 52 | 39, 37 | 153, 150 |
| With flat layers and the quicker `realloc` | 254, 245 | 56, 54 | 39, 37 | 156, 151 |

In three later runs, the first build took 224, 255 and 274 µs, and the last, which also leaves runs unread, took 213, 249 and 258.

**Wrong reading:** for a while the last build seemed to take 212 against 260. Four plants in those runs shared one program file, and so probably found their code in the
processor's cache. If so, cold code alone is a tenth of an order.

In the fleet of five, a plant made 8 to 10 system calls and 2 to 3 switches for each of its own orders, before and after, with other plants' ticks included.

## What each change gained

| change | gain by itself |
| --- | --- |
| Orders do not pass the HTTP router and its three layers. | HTTP went from 65 to 52 µs. |
| Orders are all warmed by jobs only if slow loading really read the disk. | Trial runs were 5% of one profile, and are gone. |
| A filter in memory says that a segment lacks an order's key. | The search went from 1.6% of a profile to 0.5%. With 400,000 parts it had been 5.7%, in a build with no inlining. |
| A commit wakes the thread of waiting reads only if it is to one of their parts. | 0.4% of a profile became 0.1%. |
| A state's small maps are sorted lists, a logged run is decoded once and not checked again, ids are compared without `memcmp`, and a cached lane's use moves nothing. | Not measured apart. Together they took about 14 µs off the ticks' 160. |
| Lanes are loaded and sifted in the last quarter of the wait, and a tick's own runs are folded when their lane is next used. | It **costs** about 10 µs an order. With a wait of 24 ms, the median answer came in 30.9 ms and not 32.4, and the p99 in 40.9 and not 44.7. The ticks themselves, on which answers wait, went from 20% of a profile to 14%. |
| The wait counts from the first order, also during the last tick. 64 orders end it, and not 32. | Not measured. An unlucky order used to wait for a tick, the whole wait, and its own tick. |
| A busy lane's large maps are flat layers, and not hash tries. | 103 µs of ticks became 100, on 40 lanes of up to 950 orders, which is within the noise. Persistent maps were 0.04 of a core at the real plant late in a shift change. |
| Small blocks grow by being moved, since jemalloc's `realloc` has no quick path. | The allocator went from 8.0% of a profile to 6.8%. |
| An order that looks at no patch leaves tablets' runs unread. | Ticks went from 146, 135 and 140 µs to 129, 128 and 128, in three runs of one build with and without it. Between two builds, three other runs showed 9, 3 and no µs. |

**A slow plant made itself slower.** A tick that took long to load its lanes took that for a slow disk, and for 2 s every order was then judged twice and woke the core.
Waiting for a processor takes just as long. The thread now asks the kernel whether it has read from the disk.

**Loading ahead had lost before,** as a second thread beside a swamped plant's ticks. Now it runs only while the plant would wait anyway, and a full queue never waits.

**The filters were first made only by the catalogue's thread,** which gets no time on a full plant. At three times the rates the real plant still spent 0.02 of a core on such searches.
Now the job that writes a segment makes its filter too. The gain of that was not measured.

**Leaving runs unread had been turned down,** because a receipt needs the ids of the heads. But where a lane has one entry at each height, the index alone shows which runs are no heads.
Only those stay unread, until a disposition, a release, a reader or a possible twin comes. Five planted faults were each caught by its two tests, one only after a test was made stricter.

## A reading

The p99 of a reading had gone from 4.5 to 5.1 ms in a fleet of eight plants. Laws 2 give each measurement five more fields, so an ordinary reading grew from 30.5 to 37.0 kB.
Side by side, its processor time was 606 µs at `aabd7c5`, and 615 and 652 in two later builds. Writing measurements and plan lines directly, with no object for each, made it 526.
That growth is too small to explain 0.6 ms, so **the cause is not known.** In two pairs of runs of that fleet, at load averages of 50 to 100, the p99 was 29 and 26 ms at `aabd7c5`
and is now 17 and 14. That says little of a quiet machine.

## What lost, or was not built

| option | outcome |
| --- | --- |
| A small cache of its own for the frames of large packs | No gain side by side, and about a tenth of the time on frames in one pair of fleet runs. It is `experiments/order-queue/passing-frames.patch`, which now needs two trivial conflicts resolved. |
| Larger thread caches in jemalloc | 8.5% of a profile became 7.5%. Not kept, since the setting would also reach idle tablets. |
| Letting the network's thread nap, to read orders in batches | Not built. HTTP cost about the same for an order at 0.4 switches as at 0.8, and every read would wait. |
| Keeping more short lanes | Not built. By the ranking, most loads are first visits, or come minutes after the last. |

**Wrong guess:** that folding was slow for its allocations. Taking most of them away hardly changed its share.

## What is left

- Loading is still about a third of an order, and nearly half of that is reading and expanding frames. A busy plant's tick is compressed, so one run costs a whole frame.
- An order is encoded, parsed, compressed, expanded and parsed again on its way into its own plant's log. That is about a tenth.
- Code laid out by a profile should help most, since it is cold. That needs a build of two steps, and was not tried.
- The slow ticks of the first 20 s were not traced. Page faults were 2% of a cold plant's profile here, and cost more on the real machines.
