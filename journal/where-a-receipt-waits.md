# Where a receipt waits

## The problem

At `cc0b3381` receipts on the reference fleet took 43 ms at the median and 143 at the p99. The largest plant, whose host took a fifth of its time, had 87% of those over 100 ms.

The records gave one more clue. Plant 21 had the very times of plant 26, second by second, also while its own generator was prompt. Plant 26 was short of time, and was most likely its keeper at the other site.
So one slow machine spoilt two plants' receipts, and a slow hub spoilt five. The old sign of a slow plant, urgent jobs that start 5 ms late, had left machines with 17 and 35% stolen as hubs.

## How it was measured

A trial build logged each stage of an order, and changed its settings every 6 s by the wall clock, so that all settings met the same machines. It ran twice on the reference fleet, and both runs were stopped unchecked.
The *slow set* ran `b026280d` for 300 s, and had eight machines with 20 to 56% stolen. The *quick set* ran `ad7afc41` for 112 s, and its worst had 19%.

| mean / p99 of a span, ms | the largest, quick set | a small plant there | a small plant with 56% stolen |
| --- | --- | --- | --- |
| Waiting for the tick | 10 / 23 | 11 / 23 | 23 / 130 |
| The tick, with its two syncs | 3.3 / 9 | 2.3 / 7 | 29 / 146 |
| Then the mates, through the hub | 16 / 25 | 16 / 29 | 34 / 89 |
| Meanwhile the other site | 15 / 25 | 15 / 27 | 54 / 147 |
| One sync | 0.8 / 3 | 0.5 / 2 | 6.5 / 49 |
| Committing others' ticks | 4 / 10 | 2.3 / 6 | 36 / 173 |

The third plant's other site is 18 ms away, and the others' 12. On a sound machine, all of a tick's changes of thread take 0.4 ms, and the commit lock nothing. On a stolen one every stage is ten times as slow.

## What changed

| change | gain by itself |
| --- | --- |
| Each plant tells the others how long its commits take. One that is over twice as slow as half of its mates is no hub, and the keeper elsewhere is the one with the least round trip and commit together. | In a scripted test with a slow hub and a slow keeper, the others' slowest receipt falls from over 80 ms to under 55. On the quick set, three sites changed their hubs. |
| Eight ticks, and eight batches of imports, may share syncs, in place of three. They are spread over the time that one takes. | Not timed. Three all ended together, and the next then missed a whole sync. |
| A tick that puts an order off names that order's parts, and the next tick goes on with all others. A warmed order gets a tick at once. | Not timed. Such a tick used to stop all ticks until its syncs had ended. |
| All orders are warmed by jobs only if a tick's loading slept more than once for each order. | Not timed. In a storm, one stray read and a wait for a core had kept that mode on for the whole minute. |
| A slow keeper is given its usual time before it is asked again, since it then fetches the tick again. | Not timed. |
| Short time slices for the threads of ticks, and long ones for all others | On the slow set, receipts' p90 and p99 went from 108 and 385 ms to 100 and 286. That is six spans each, and within what other spans differed by. |

The quick set then had these figures, in seven spans. They are from other machines than any earlier figure, so **they do not show what the changes gained.**

| median / p90 / p99, ms | receipts | releases | holds, with clocks up to 55 ms apart |
| --- | --- | --- | --- |
| `ad7afc41` with the slices | 37 / 49 / 65 | 204 / 253 / 278 | 153 / 196 / 230 |

Three stolen machines at one site had two fifths of the receipts over 60 ms.

## What lost

| on the slow set; receipts at the median, p90 and p99 | ms | a small plant's machine is busy |
| --- | --- | --- |
| A beat of 20 ms | 45 / 100 / 286 | 42% |
| Of 12 ms | 41 / 98 / 303 | 46% |
| Of 12 ms, with the other site's hub as the keeper | 41 / 100 / 319 | 47% |
| The same, with ticks that wait 2 to 4 ms and ignore the beat | 40 / 100 / 393 | 50% |
| Of 12 ms, with two keepers elsewhere | 43 / 108 / 401 | 47% |
| Of 7 ms, with the hub as the keeper | 41 / 112 / 401 | 52% |

So shorter waits buy 4 ms at the median, and nothing at the p99. They were not tried again on the quick set.

**Ticks straight to the mates** that have time to spare took the largest plant's wait for its mates from 16 ms to 8. But the other site then set the time. Receipts stayed at 36 / 49 / 65 ms, and the machines were 42% busy in place of 36.
It is `experiments/order-cost/straight-to-mates.patch`.

## What was not built

- **Sending a tick after its first sync.** It would save a slow plant one sync. But a failed second sync would then undo a tick that others have.
- **Letting an order pass a release on its part.** By the ranking of parts, 0.3% of orders wait behind one, which is a third of what a p99 allows. But a part's orders are promised to take effect in turn.
- **A cheaper order.** On the tape, loading is 38% of the largest plant's work. Of that, reading runs is 18, folding them 11 and sifting 3, and no one step is over 6. So 2.5 times the rates is no nearer.

## Wrong guesses

- That changes of thread and the wait for company were the tail. The tail is slow machines, and the plants that depend on them.
- That the mates answer well before another site does. Their way has four hops, and one of those carries the whole bundle.
