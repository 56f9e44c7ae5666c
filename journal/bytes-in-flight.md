# Pulls count bytes, and all plants pull in one order

## The problem

A plant had room for 24 pulls, two from near plants and eight from one far plant, whatever their size. It had 48 places for tablets' hand-overs, and a slow one kept its place for a second.
The simulator showed both, with no processor time in the way.

| in virtual time, ms | before | after |
| --- | --- | --- |
| 150 shifts of 22 kB reach a plant with a round trip of 200 ms | 3,717 | 314 |
| Five entries are saved just after 100 slow tablets have called | 2,002 | 1 |
| The same for a shift of 150 kB | 2,003 | 303 |
| The longest delay of a shift when one of six plants loses power | 1,600 | 1,800 |

## What changed

- **A route says how large its shift is.** A pull counts by those bytes from its want until its commit, so the plant asks as fast as it imports. We first planned one budget for the wire and one for what had arrived.
  That would ask in bursts of megabytes, and ticks would wait behind them. This alone gave the first row.
- **A route says when its shift was saved, and plants pull in that order.** Each plant used to draw its own order. Nearly every shift was then late at some plant, so none settled until a storm's end.
- **A small suffix goes with its offer.** This gave the second row. It was a field of the hello at first, which took an empty sync to 502 bytes against its bound of 500. It is now a message before the hello.
  A large shift is still pulled. In a storm the largest plant refers most of its 600 tablets, and would be sent all their shifts for nothing.
- **A hand-over that has not come after 50 ms counts as no bytes.** This gave the third row.
- **Only a suffix of up to 4 KiB travels among ticks,** where it was 16. With encoding 2, 16 KiB are 4,000 patches, and a storm of those would be 48 MB ahead of every hold. That is reasoned, and was not run.
- **Small shifts no longer take a thread of the ticks and a commit each.** They are verified at a low priority, and share commits as large ones do.

On a quiet 32-core machine, 400 tablets with 2,000 patches each reconnected within one second, at four plants on four sites. The runs lasted 4 s, and were stopped before their checks.

| | before | after |
| --- | --- | --- |
| Catch-up, p99, ms | 2,294, 1,573, 1,507 | 336, 238, 311 |
| Until all have caught up, s, of which one is the storm's own | 2.76, 2.31, 2.27 | 1.16, 1.16, 1.21 |

## Backlogs

A transfer between plants now has a window of 64 KiB for each millisecond of the round trip, from 4 to 12 MiB. We had blamed the old 4 MiB for the 37 s after a split. But Linux by default gives a socket
at most 4 MB to send from, so a larger window helps much only where that has been raised. What helps everywhere is a shorter round trip. So a hub waits up to 0.5 s for links to open, and takes the backlog from the nearest plant.
On the reference fleet that is 150 ms in place of 210.

We weighed fetching a backlog's shifts from many plants first, and its ticks afterwards. With encoding 2 the backlog is about 180 MB, or 9 s on one link, and we estimate 15 s of processor time to import it. So it was not built.

Nine pinned plants at three sites had one site split off for 120 s at the reference rates, in encoding 1. They converged in 15.9 s in one unchecked run. That site was 210 ms from both others, and there is no such run of the old code.

## A slow transfer that had nearly come

A new timer changed which timers an old test drew, and the test failed. On links of 10 kB a second, a plant left a slow transfer for another peer 160 ms before all of it arrived, and spent 26 s again.
Cancelling saves nothing while the first batch is still on its way, so such a transfer now runs on beside the new one.
