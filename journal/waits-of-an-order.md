# The waits on an order's way

**Problem.** Receipts at two sites must have a p99 of 60 ms, holds must be everywhere in 200 ms, and releases must take 300 ms. The goals are 40, 140 and 240, and the distances alone take 30, 105 and 210.

A busy machine cannot time 40 plants, so `crates/sim/examples/order_waits.rs` plays the reference fleet's orders in virtual time. A job takes up to 2 ms there, and computing none. It shows what the protocol's own waits add, and counts the work that shorter ones make.
It has no shifts, and says nothing of a plant that is short of processor time.

| at 4,000 orders a second; p99 in ms | receipts | releases | holds | ticks a second | a plant's messages a second |
| --- | --- | --- | --- | --- | --- |
| Before | 49 | 250 | 140 | 1,540 | 1,560 |
| **Now** | 40 | 238 | 144 | 1,750 | 1,630 |
| Now, with syncs of 0 to 6 ms | 52 | 247 | 152 | 1,750 | 1,630 |
| Now, at 10,000 orders | 45 | 247 | 145 | 1,920 | 2,500 |
| Now, at 24,000 | 47 | 252 | 149 | 1,990 | 3,410 |
| Short waits: 5 ms for a tick and 4 for relays, at every plant | 38 | 234 | 122 | 2,620 | 2,210 |
| The same, but relaying every 8 ms | 38 | 235 | 129 | 2,640 | 2,010 |
| Short waits, with syncs of 0 to 6 ms | 50 | 243 | 135 | 2,630 | 2,200 |
| The same, with no overlapping | 54 | 248 | 144 | 2,620 | 2,200 |

## The wrong guess

Short waits came first: the wait was scaled by the square of the fleet's orders, on the guess that plants had time to spare at the reference load. On 40 two-core machines they had none, since each packet and sync also costs the machine outside the process.
One shift change there, at 820a0fe4, left the machines 7% idle, with p99s of 129 ms for receipts, 311 for releases and 344 for holds. [An earlier trial](tempo.md) had shown the same. The present rule was chosen after that run, by the model alone.

## What changed

1. **Half the round trip to the nearest other site counts as waited,** down to a third of the wait. The p99 of receipts is set by the two sites that are 30 ms apart, and the others have time in hand. The feedback then lengthens the others' wait.
   That takes 9 ms off receipts for 14% more ticks, where short waits took 11 ms for 70% more.
2. **Relays gather for half the wait,** and for at least 4 ms in place of 8. Only a fleet with few ticks gains by that. Holds on the reference fleet are 4 ms slower than before, and miss their goal.
3. **Ticks overlap their syncs,** and so do batches of imports. That is 4 ms off receipts and 9 off holds on a slow disk. A tick's job sets a flag once it has appended, which the core reads if the job still runs after 2 ms.
   So a quick disk pays for no second job. A tick with a declaration, or with an order that must go back into the queue, allows no overlap.
4. **A mate keeps a tick in its next commit,** and not in one of its own, since the receipt waits at least 12 ms for another site. A plant that is working off a backlog is not asked as a spare. These were not measured apart.
5. **Echoes are looked at after each commit** while a release waits, and not every 5 ms. It went in with the short waits, and the two took 15 ms off releases.

## What was not built

- **Keepers that answer on raw bytes.** The trial that suggested it compared one sync with three under a lock. Commits now sync off the lock, and a raw copy needs the same two syncs to keep the promises about damage.
  And the answer that a receipt waits for longest is from another site, which must have the tick's causes too.
- **Sending a tick before its own sync.** It would save two syncs of four, but a power cut could then fork the chain.
- **Echoes that name only what was held a second ago,** which would spare a release its wait for new ticks. A plant that was paused with its clocks would leave out old orders, so P9 would no longer be exact.

Overlapping raised a simulated plant's capacity from about 4,300 orders a second to 6,500, so the test of overload now offers twice as many, and demands twice as many served.

## Holds past capacity

At twice its capacity a plant should keep holds' p99 under 2 s, and does not yet. Three plants had one core each of a busy machine, and the largest had four fifths of the orders. They were sound at 6,000 orders a second.
Holds' p99 was 5.6 and 0.5 s in two runs at 12,000, and 0.1, 6.0 and 1.7 s in three at 16,000.

The clients opened 3,500 connections, so the guess was that a hold on a new one waits behind those. But letting in every connection that had waited 1.2 s gave 7.5 and 2.7 s, and one run that had not ended after 80 s. It was dropped, and the cause is not known.
