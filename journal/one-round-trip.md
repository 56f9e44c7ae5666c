# A release takes one round trip

**Problem.** A release counts only on questions that were sent after it came. A round of them began only once the last was answered, so under a stream of releases each waited for up to two round trips to a majority.
And when one hub of twenty plants dropped to 1 Mbit/s, releases at the other sites took four times as long. That was [mended later](slow-hub.md).

## What was changed

1. **Rounds overlap.** The gap is an eighth of the time that a round takes, from 2 to 20 ms. A plant that owes 16 answers is asked only every 700 ms, so a dead one is not flooded.
2. **The quickest are asked.** Plants were ranked first by whether their last question was still open, which is always so once rounds overlap. They now go by their round trip, or by the age of their oldest open question if that is more.
   A round that is 50 ms late is widened to every plant, where that took 700 ms.

## Figures

In the simulator, with twelve plants at four sites, a majority 100 ms away, a second site 12 ms away and a release every 7 ms. The times are the slowest of the last hundred releases.

With no fault, or with one plant 500 ms away, that was 222 to 228 ms before, and is 141 to 145 ms. The two changes were not timed apart.

With sixteen real plants of a debug build at eight sites and 400 orders a second, on a machine with a load of over 100, the runs could not tell the builds apart safely. Releases had a p99 of 319 to 705 ms. Before, all orders together had 344 to 442.
The median of the other orders was 40 to 100 ms, against 28 to 56 before, so more rounds may cost more processor time than they seem to. That was the machine's noise, or at least it does not reach the p99.

On a quiet machine with 32 cores, release builds of 7c90c051 and 4d332c1c took turns at `twinlaw fleet --plants 16 --sites 8 --tablets 40 --order-rate 2000 --duration-s 20`. Every answer was right.

| each run | before | after |
| --- | --- | --- |
| All orders together, p99, ms | 393, 401, 401 | |
| Orders that release, p99, ms | | 270, 270, 270 |
| The other orders, p99, ms | | 60.4, 63.5, 59.4 |
| Holds at every plant, p99, ms | 143, 147, 143 | 147, 152, 147 |
| The slowest of 40 catch-ups, ms | 401, 213, 369 | 311, 319, 336 |
| Processor time of the whole run, s | 972, 1,015, 984 | 1,043, 1,055, 1,018 |

The earlier build does not time releases apart. They are a fifth of the orders, so their p99 was at least that of all. The gain is therefore 393 ms or more against 270, for 6% more processor time. The 60 ms is no gain: those orders were never timed by themselves before.

A release that waits behind another order on its part still asks again when its turn comes, since the machine may have been paused meanwhile.

## What failed: a hub on a slow line

Asking other plants cannot help, if their echoes name ticks that the slow hub has yet to pass on. So the hub was made to call itself busy, and hand its work over, when its echoes came 100 ms late.
These are the 50th and 90th percentiles of releases at the other sites, in ms, with twenty real plants on that machine. With no fault they were about 160 and 245.

| the hub is busy if echoes are late | each run |
| --- | --- |
| Never | 522 / 1,077 |
| From most plants | 178 / 257, 507 / 939 |
| The same, twice running | 308 / 775 |
| The same, also while it lags | 458 / 867, 493 / 919 |
| From most of its neighbours in the tree | 497 / 896, 361 / 812, 158 / 240 |

The first good run was taken for a fix, and was luck. None of these was kept. [A later attempt](slow-hub.md) worked.
