# Sharing a loaded plant's orders with its site

## The problem

The largest plant judges a fifth of the fleet's orders. At full size and 2.5 times the reference rates, it was the only plant that refused orders, while its mates had 0.7 to 0.9 of a core idle.
Loading lanes for its own orders took 24% of its machine. The aim was 0.65 of `cb3e7c20`'s processor time at that plant. **The result is 0.76, so the aim is missed.**

## Who signs

| option | outcome |
| --- | --- |
| The mate decides the order in a tick of its own | Not built. A trial with no guards had saved 39% at four times the rates. But if the mate falls silent, the plant must judge too, and the mate may already have accepted what the plant then rejects. A client that sent its order once, to one plant, could be told the wrong verdict. A paused mate could also decide an order after its token was removed. No guard closes either gap. |
| The same, only for orders that cannot release or lift | Not built. The other half of each pair loads the same lane, so we inferred a gain of 5%. |
| **The mate only judges, and the plant decides** | Chosen |

The mate sends the outcomes, and the heads and the number of entries of each lane that it opened. The plant's index shows whether its own lanes are the same, with no run read: a lane that has those heads has all their
ancestors, and the count leaves room for nothing else. Keys, tokens, touch, turns and keepers stay where they were. So every fault has one remedy, which is to judge here.
The price is that the plant still compresses, signs and indexes every order, and that it signs a mate's arithmetic. It builds the submission from its own order, so a mate cannot make it sign another.

An opinion is not taken if one of its lanes has anything spreading or deferred, while a revocation is being worked off, or for a release in a fleet with recalls if the plant knows of a slow tablet's clock.
An order whose lanes are in memory at the plant is not shared, since such a lane is likely to change before the tick.

## Figures

These are three runs of each, in turn, with plain release builds on a quiet machine. `experiments/order-cost/largest.py` gave the largest plant 2,000 orders a second, and 21,000 more entries from other plants. Two mates judged.

| the largest plant | ms a second | urgent jobs | HTTP and sockets | state machine | receipts' median, ms | their p99 | a mate, ms a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cb3e7c20` | 728, 814, 779 | 408 to 456 | 192 to 214 | 121 to 136 | 36 to 38 | 49, 53, 50 | 380 to 427, with no real syncs |
| This release, with no sharing | 821, 731, 754 | 426 to 482 | 168 to 181 | 128 to 141 | 36 to 39 | 63, 52, 52 | 475 to 555 |
| With sharing | 590, 616, 550 | 257 to 291 | 159 to 179 | 126 to 137 | 40 to 42 | 57, 79, 54 | 547 to 612 |

Mates judged 81% of the orders. Sharing by itself saves the plant 22%, or about 100 µs for each shared order, and costs the two mates together about as much. A receipt takes 4 ms longer, since an order must be there 6 ms before its tick.

The next runs had shifts, and lanes that are still short: `twinlaw fleet --plants 8 --sites 2 --plant-cores 2 --largest-share 0.4 --order-rate 5000 --tablets 80 --duration-s 25 --parts 100000 --earlier-patches 5 --earlier-orders 1 --thorough-plants 0`.
Only their timings were kept.

| | the largest plant's cores | a judging mate's | receipts' p99, ms | holds' p99, ms |
| --- | --- | --- | --- | --- |
| No sharing | 1.00, 1.04, 1.01 | 0.85 to 0.89 | 36, 41, 51 | 35, 42, 52 |
| With sharing | 0.96, 0.95, 0.94 | 0.93 to 0.96 | 45, 58, 35 | 59, 70, 34 |

In the last runs the plant's one core was nearly full: `twinlaw fleet --plants 8 --sites 2 --plant-cores 1 --largest-share 0.75 --order-rate 3600 --tablets 40 --duration-s 20 --parts 50000 --earlier-patches 100 --earlier-orders 5 --thorough-plants 0`.

| | the largest plant's cores | a mate's | receipts' p99, ms | orders refused |
| --- | --- | --- | --- | --- |
| No sharing | 0.93, 0.97, 0.89 | 0.59, 0.64, 0.56 | 50, 115, 43 | none |
| With sharing | 0.86, 0.95, 0.81 | 0.73, 0.76, 0.67 | 70, 1,080, 41 | 1.1% in the second run |

**So sharing moved processor time, but won nothing for a client in either setting.** These runs are short, and at full size the cost of loading lanes grows over minutes.
Where plants have about equal loads, none asks. A simulator's test shows that, but the working day's six plants were not run with sharing.

## Why it was removed

No run has yet shown a full plant that is sound with sharing and not without. On one working day at full size, mates had under 0.3 of a core idle and judged only 756 orders, and the largest plant refused orders after 100 s. So the code is now [a patch](../experiments/sharing-orders), for the commit that removed it. It adds `serve --share-orders`, the simulator's theme and `largest.py --share`. A second patch there has the two themes of the recorded check.
It passed two recorded runs with `always`, under 62 faults in all, on a build from before its timers were changed. `when-loaded` and mates of the last release were not run under faults.

## Wrong guesses

- The first rounds waited 15 ms, and then passed over each mate that had not answered. On a machine that lost a third of its time, the plant was overloaded and shared nothing at all.
  It had read the answers late itself. A mate is now late only beside another mate, or after 100 ms.
- We expected a plant with a floor to gain as much. From reading the code, it still needs the archive's page of a dropped part for the order's key, and a mate that lacks the part's runs gives no opinion.

## What is left

With sharing, the plant's 590 ms are 280 of urgent jobs, 175 of HTTP and sockets, and 130 of the state machine. In a profile with no sharing, importing other plants' ticks took 22%, of which signatures were 6, parsing 5 and abridging 2.
HTTP took about as much, and a third of that was the kernel's. No function had over 6%. So 0.65 needs 85 ms more from many small cuts. A thread that reads all orders' sockets every few milliseconds saved 6 to 15% in a trial.
It was not built, since a plant whose cores are full reads in batches anyway, and would gain no capacity.

The simulator's theme `sharing` puts every order to a mate, under wipes, restores, splits, sick plants and tiny eras. Its last check judges each receipt again. No bug was planted to show that it would catch a wrong opinion.
