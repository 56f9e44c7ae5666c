# Passing values ride along

## The problem

A connected tablet that records every few seconds [shares no seal](connected-tablets.md#passing-values-share-a-seal). Each value then cost every plant about 750 µs, so 600 a second took nearly half a core at all forty.
The signature check was the lesser part. Each value had its own bundle at each hop, its own commit, its own copy to a keeper, a question about photos that it did not have, and often a tick that carried only its witness.

**The roofline** is one signature check in a batch, a share of one commit and a share of one bundle. That is about 100 µs, by estimate.

## The design

Nobody waits for a value that is known to pass, so it goes with whatever is due anyway. Only the tablet knows that without judging the lane, so it says so in an optional message. A false word delays only that tablet's own seal.
A failure, a value with no limits and every other patch go as before. Every plant still checks every signature.

| cost of each value | change |
| --- | --- |
| A bundle and a commit at each hop | They are shared with the next tick, or else come at most every 30 ms. The tablet's own wait fell from 1.9 to 1.78 s, to leave room for that. |
| A copy straight to a keeper, and its answer | The keeper keeps the tree's copy, and answers in a bundle. |
| A tick for the witness | A tick that has only such witnesses comes at most twice a second. A sync's witness does not wait. |
| A question to another plant about photos | None, if the pack cites none |
| A signature check by itself, since a tablet's key has no table | Tablets' signatures of one commit are checked in lanes. |
| The log's dictionary was shared among thousands of writers, and so served none | Plants keep their shares. Tablets add their ids and a sample of values. |
| Pings, and walks over all links | A tablet that is delivering is not pinged, and witnesses keep their own list of links. |

## What it gained

`experiments/trickle/value_cost.py PROGRAM --tablets 800` runs two real plants with 400 values a second and no orders. The machine was busy. The changes went in together, so their shares are not known.

| for each value | before, one run | after, two runs |
| --- | --- | --- |
| Processor time at another plant, µs | 767 | 476; 484 |
| The same at the tablet's own plant | 1,372 | 1,079; 1,100 |
| Log and index, bytes | 540 and 82 | 355 and 81 |
| Bytes that the other plant received | 1,318 | 682; 684 |

An earlier run of the old build, beside compilers, gave 1,048 and 1,714 µs. These times include all that an otherwise idle plant does. The targets were 350 µs and 250 bytes, and **neither is met** in this bench.

Beside orders a value costs less, since commits and bundles are there already. `order_waits --tablets 1200 --value-gap-ms 2000` adds 600 values a second to the simulated reference fleet.
[The next entry](what-every-plant-pays.md) has its figures.

## What was not built

**The bytes need a new format.** A pack takes about 227 bytes of the log, its witness 80 and its index 79. Most of the first two is a signature and hashes.

| option | outcome |
| --- | --- |
| Witness only a tablet's last seal in each tick or minute | Rejected. It saves about 110 bytes, but a recall rests on each seal's own witness, so a bad value could read as good. |
| A witness that names its tablet and seal briefly | Not built. It saves about 90 bytes, and needs a new schema. |
| Tallies that leave out trickled seals | Not built. They take about 11 bytes a value for each other plant, but they must be exact to show what only one plant has. |
| No second offer to learn that two plants have a seal | Not built. It is a round trip every 3 s at the tablet's own plant, and is the next gain there. |
