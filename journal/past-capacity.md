# The largest plant past capacity

This goes on from [the order queue](order-queue.md) and [the working day at full size](working-day-at-full-size.md). **A plant past capacity now decides more orders, but holds there are still not on time, and a load costs what it did.**

## The problem

On the working day, the largest plant answered about 300 of its 800 orders a second once it had begun to refuse. At 2.5 times the reference rates it fell from 2,000 to about 1,300.
We read that plant's profiles, and its threads' times in each second, from those two runs.

### What a load spends

These are shares of the machine's busy time at 2.5 times, before any refusal. Loading was 24% in all, or about 180 µs an order.

| step | share |
| --- | --- |
| Folding runs, nearly all other plants' orders | 7.5 |
| Expanding frames: 2.0 for stencils, and 1.4 for zstd | 3.4 |
| Reading the log | 3.4 |
| Parsing heads, and hashing each run's last id | 1.9 |
| Sifting and weighing, for dispositions and releases | 2.2 |
| Freeing evicted states, and the cache | 1.2 |
| The index | 0.4 |

We looked for waste, and found little. Trial runs were under 0.5%, so lanes are seldom loaded twice. A refusal comes before any load or fetch. Values that no order asks about are [left unread](cold-lanes.md) already,
and [four times the cache](cheaper-orders.md) had saved 8% of the loading for 380 MiB. So we left the load itself alone.

### Why goodput fell

1. **Orders are a small part of a full machine.** On the working day their ticks and loads took under 0.2 of a core, and drops came to take 0.2 to 0.35. Only orders can be refused, so a small shortfall of the machine is a large one of orders.
2. **One thread served the API and the links.** It was running or waiting for a core all the time, with up to 3,500 requests to serve in turn. Keepers' answers and other plants' ticks stood in the same line, and their lag is a reason to refuse.
3. **Orders that gave way to imports were all asked back after a second.** The generator waits up to 16 times as long as it is told. So we infer that the 100,000 orders that were open at the end came back 5,000 times a second.
4. **A refusal fell on cheap and dear orders alike.** The second order on a part finds its lane in memory, unless it is refused and comes back after the lane has gone.
5. **Ticks were full before the cores were.** At 2.5 times, refusals began with about 0.2 of a core idle. Ticks load and judge one after another, and waited for a core as long as they ran.

## How it was measured

```sh
twinlaw fleet --seed 7102 --plants 3 --plant-cores 2 --largest-share 0.6 --tablets 12 --parts 100000 --order-rate 2400 --duration-s 40 --overtime-s 1 --thorough-plants 0
```

**The cores were shared with builds, at a load average of 110 to 180, so the largest plant got 0.13 to 0.46 of a core.** Three variants of one build ran at once on the same cores, and one of them had no change.
Rates of 1,800 to 3,000 offered that plant 1.7 to 8 times what it could decide. The runs were stopped unchecked, and counted from the fifth second. On such cores a further thread also gets a further share,
which favours the second and third changes. So the processor time of an order is the fairer figure.

| change, by itself | orders decided a second, in each run | processor time for each | also |
| --- | --- | --- | --- |
| An order whose lanes are in memory is refused last. | +20, +15, +3, +15% | −12, −12, −3, −11% | 11 to 30% fewer first loads an order |
| Once 64 orders are queued, a job loads the lanes that are not in memory, beside the ticks. | +34, +34, +22% | −8, −18, −12% | |
| Links have network threads of their own. | −4, +13% | +11, +4% | Refusals for keepers' lag went from 236 and 133 a second to 0 and 4. |
| The door looks at every new connection, and makes up two seconds of holds' and reads' turns. | +1% | +11% | Holds' p99 went from 18.5 to 5.9 s. |
| Orders that give way to imports get a turn each, as others did. | Not measured: with three plants imports hardly lagged. | | By arithmetic, up to ten times fewer repeats |
| **Lost:** every refusal names at least a quarter of the time that overload has lasted. | −16, −3, −15% | +9, −3, +9% | It is [a patch](../experiments/order-queue/growing-waits.patch). We cannot explain the loss. |

| the first four together, with the one that lost | before | after |
| --- | --- | --- |
| Orders decided a second | 831, 503, 438 | 1,047, 783, 671 |
| µs for each | 495, 569, 585 | 440, 520, 491 |
| Holds, median, ms | 634, 810, 882 | 550, 583, 468 |
| Holds, p99, s | 13.0, 18.5, 5.2 | 7.0, 6.1, **15.4** |

**The links' threads have a price below capacity.** At 300 orders a second, in four runs, the network's threads took 11 to 19% more, which is about 3% of the plant. Receipts' p99 was lower in all four, but the machine's noise was as large.

Loading beside the ticks had [lost before](order-queue.md), with holds alone, and with a job that went through the orders in the ticks' direction. This one takes the newest first, and leaves busy lanes alone.

## A second reading

A model that had not written this read it for wrong answers and hangs, and found none. It ran no further test.

- A cheap order passes only a refusal, and then queues behind those about its parts. Passes are bounded, and so is the queue that it may join.
- The job that loads aside changes no order's stage, and its result is thrown away. It shares lanes with ticks just as the warming does.
- Each connection at the door has one of a fixed number of slots.
- The links' threads outlast each opening of the store. A stop still ends the driver and all its tasks before the store is opened again.

## What is left

- **Holds wait in sockets.** The API's thread cannot tell a hold from another request on an open connection until it has read both. While that thread is full, a hold waits a whole round. The times above also include the generator's read, which waits there again.
- **Dropped parts.** A later working day at full size, without these changes, left the largest plant deciding 80 to 130 orders a second once drops had reached the day's own log. Its queue waited for ranged reads of an archive whose server was full. Nothing here mends that.
- **Niceness does not protect ticks from drops.** In one second of the working day, drops' threads at a niceness of 5 ran 0.41 s and waited 0.35, while the state machine ran 0.16 s and waited 0.79.
  [The idle class](one-core-for-ticks.md) mends that for shifts. We did not put late drops into it: their helper threads would stay there unwatched, and the disk's budget is missed already. It could not be measured on shared cores.

**Wrong guesses.** We expected loads to be wasted on orders that were then refused, and none is. And we took the repeats for the whole cause. At 2.5 times they cost the network's thread under 0.1 of a core.

## The targets for orders that are missed

| must | last figure | the bottleneck | its roofline | tried |
| --- | --- | --- | --- | --- |
| Sound at 2.5 times | [Receipts of 11 s, and 3.4% refused](full-size-at-the-end.md#the-reference-shift), with the changes above | The largest plant's two cores, of which the tunnel, the generator and the host take 0.45 | An own order takes about 370 µs against an inferred floor of 70. With no lane ever loaded, the plant would save under a third. | This entry, [three](order-cost.md) [cheaper](cheaper-orders.md) [orders](orders-with-less-waste.md), and [sharing](sharing-orders.md) |
| At 6 times, clean refusals, holds within 2 s, and sound within a minute | Not run at full size. Holds' p99 was 6 to 15 s above. | The API's one thread, and holds themselves, which are never refused | Holds alone are then 1,100 a second, or 0.4 of a core. The other 3,700 requests need about 0.2 to be refused once. | This entry, [the door](order-queue.md), and [holds past capacity](waits-of-an-order.md#holds-past-capacity) |
| Receipts in 60 ms and holds in 200, without slowed machines | 117 and 655 ms | A tick's wait, and syncs at two sites, on machines that lose time | 31 and 106 ms | [Where a receipt waits](where-a-receipt-waits.md), [its waits](waits-of-an-order.md), and [one sync](cheaper-orders.md#two-syncs-for-an-answer) |
| 0.65 of `cb3e7c20`'s processor time | 0.99, and 0.76 with sharing, which was removed | A flat profile: loading 23%, imports 21%, HTTP 15%, and no function over 6% | No loading at all would give about 0.77. | [Less waste](orders-with-less-waste.md), and [sharing](sharing-orders.md) |
| 100,000 orders in 12 s | [Met on quiet cores](../contributing/benchmarks.md#a-file-of-orders), in 6.5 to 7.1 s. A loaded machine took 12.4 to 16.8 s. | Loading is 43%, and ticks on one thread 28%. | The ticks alone need 5 s. | [Streams of orders](streams-of-orders.md#the-roofline) |
| The grown fleet is sound | Receipts 418 ms, releases 967 and holds 1,311, at an earlier build. Not run since. | The slowest machines' cores, and the largest plant at 1.5 times the orders | As for 2.5 times, and every plant imports all ticks and shifts | [What every plant pays](what-every-plant-pays.md), [more plants](cost-of-more-plants.md), and [the slowest plant](the-slowest-plant.md) |
