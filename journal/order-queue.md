# The order queue: past capacity, and what an order costs

**Problem.** At twice its peak rate, from clients that give up after 250 ms, a two-core plant answered nothing in time. It went on deciding orders
whose clients had left. Twelve orders of 100,000 steps took it past 4 GiB. And an ordinary order woke five threads.
[spec/limits.md](../spec/limits.md#past-capacity) has the rules that came of it.

All figures are of a plant on two cores of a machine that was loaded with builds, at loads of 40 to 120. Rates varied by a third between equal runs, so
small differences mean nothing. The load was holds of one part each, drawn from 200,000. Holds are the hard case, since none may be refused.

## Goodput at twice the peak

| design | answered in time, as a share of the peak just before |
| --- | --- |
| At the start | 0 |
| Drop orders whose client has gone, and accept only 1,000 connections a second while the queue is long | 0.41, 0.50, 0.04 |
| Count the keepers' lag too, and let the network's thread read each 32 connections before the next | 0.33 |
| **Keep new connections unread, and let in the newest** | 0.67 to 0.84 in most runs, and about 1 where something else had capped the peak |

The second row taught the most. The plant's queue was short and it was nearly idle, yet few were served. The kernel's backlog held 4,096 connections, which at
15,000 a second is 270 ms, so every connection that we accepted had just been given up or was about to be. Any first-in, first-out queue that is as long as the
clients' patience does that, wherever it is. Letting in only the newest would starve a patient client, such as a health check, so the oldest that
is still connected goes in every 5 ms. Among impatient clients, the patient one soon is the oldest.

The aim of 0.8 is not met in every run. Accepting and closing the excess costs 10 to 20 µs for each order served. The rest is this load: parts gain holds as it
runs, and a tick's work for an order went from about 40 µs in the peak phase to 55 in the next. With no overload at all, the rate fell from 13,600 to 9,800 over a similar time.

Two ways to speed up a swamped plant were built, and lost. Their patches are in `experiments/order-queue`. With free cores or a slow disk they might win.

| tried | answered in time, a second | without it |
| --- | --- | --- |
| A second thread loads lanes ahead of the tick | 7,800, 10,200, 6,900 | 11,600, 10,100, 9,400 |
| Ticks of 384 orders in place of 128 | 9,900, 8,400, 6,700 | 8,100, 10,800, 7,900 |

Refusing by the queue's length alone would turn away a burst that the plant could finish in a moment. So, as in CoDel, only a wait that stays long starts refusals.

## What an order costs

Each order used to be *warmed* by a job that judged it once to find its lanes, and then judged again in the tick. Now the tick loads short lanes itself, within a
budget, and sends back the few orders that need more. Orders that would only wait for the next tick no longer wake the core. The two changes went in together, with ticks 10 ms apart,
and with 32 orders in place of 16 ending that wait.

| orders a second | µs an order, before; after | switches of the core's and the ticks' threads |
| --- | --- | --- |
| 800 | 559; 417 | 4.9; 2.0 |
| 4,000 | 287; 159 | 1.7; 0.45 |
| As many as it can | 110; 97 | 0.5; 0.1 |

That is still two to three times the floor of 35 to 55 µs at the higher rates. At the peak, 45 to 50 µs are HTTP and its system calls, 40 the tick and 8 the core. At
800 a second the rest is paid for each tick: an fsync, a signature, and a message to and from each of four keepers. So it follows [the spacing of ticks](tick-spacing.md), and where
ticks are closer than 10 ms it is as high as before.

Sharing one empty state among new lanes, to save twenty allocations each, changed nothing that could be measured, and was dropped.

Loading in the tick is serial, where five jobs had done it side by side. On a disk that must really be read, that would be slower. So a tick times its loading, and if that
is slow all orders are warmed by jobs for the next 2 s. That has not been measured on such a disk.

## Large orders

A lane in memory takes about a hundred times the bytes of the step that names it, and every queued order was warmed as soon as it came. Now 4 MiB of large orders are warm at once, or one order. The twelve orders peaked at 1.7 GiB.

## Orders that wait for spreading shifts

An order used to hurry one more of its lane's spreading shifts every 250 ms. In a storm that fed on itself: the longer the hurried queue, the longer each order waited, and the more it added.
An order now hurries the one shift that has the failure or the finding on which its verdict turns. If there is no such entry it hurries the oldest, and twice as many only after those have settled.
A storm of 150 shifts on the loaded machine could not tell the two apart: the longest waits were 6.3 and 6.4 s, with ordinary receipts at 3 to 4 s.

We did not let an order go on when it is rejected either way for different reasons. A release would then be told that a measurement is missing, while a read at the same plant shows that it failed.
