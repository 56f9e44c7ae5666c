# What every plant pays: ticks, probes, shelves and backlogs

Every plant checks, commits and relays every tick, whatever its own orders are. That work is most of a median plant's time, and it sets the fleet's limit.
`crates/sim/examples/order_waits.rs` now prints the real time that each simulated plant's code takes, beside its packets and syncs.

**The roofline** is one signature check in a batch for each tick, and one commit and one bundle for each beat. [The beat's entry](beats.md) puts that at 370 packets and 140 commits a second.

## Ticks

| found in the profile | its share before | change |
| --- | --- | --- |
| Abridging a record against the dictionary | 18% of jobs | It compares a word at a time, with the same output. |
| The roster looked at all peers' accounts in each turn | 9% of the state machine | It looks only while a talk is open, and at each sweep. |
| Every plant probed the peer that it had first caught up with, for ever | 26 probes a second at the largest plant | That peer is favoured for 10 s. The gap also grows with the tips that differ. It now gets 5. |

Run side by side, jobs took 14% less time and the state machine 17% less, at 4,000 orders a second. At 10,000 it was 15% and 17%. Each is one pair on a busy machine.

**Full cores then lengthened the wait for a tick,** from 65% of load to 90%, up to 40 ms. Fewer ticks then leave time for the orders. A plant goes by its own load, since all check the same ticks. [That rule has since gone](tempo.md#full-cores-no-longer-lengthen-the-wait).

| a second at the mean plant, with 4,000 orders | own ticks | packets | syncs | log, kB | p99 of receipts, releases and holds, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 46 | 886 | 309 | 460 | 44, 253, 143 |
| After | 46 | 891 | 305 | 460 | 44, 247, 150 |
| After, with `--full-cores` | 30 | 591 | 184 | 395 | 59, 303, 187 |
| With 600 values a second, before | 38 | 1,016 | 304 | 607 | 53, 279, 169 |
| With 600 values a second, after | 37 | 849 | 256 | 583 | 51, 283, 164 |

The waits are in virtual time, where computing is free. So they show what full cores cost a plant, and not what it gains. That gain is not yet measured on real machines.
The real times of the last two rows changed more with the machine's load than with the build, so they are left out.

**Left.** The look at which plants could keep ticks is 15% of the state machine. It sorts the sites anew every 40 ms, though they seldom change. Taking commits and decoding messages are about as much each.

## A full shelf

Several sweeps walked all that waits, at a fixed rate. Each now rests for a millisecond for every 20 steps of its walk, so its share of the time is bounded. What needs only ticks skips the tablets' chains.
`crates/sim/examples/shelf_cost.rs` shelves 300 values a second.

| suffixes on the shelf | the state machine's ms a second at the tablets' plant: before | after | at another plant: before | after |
| --- | --- | --- | --- | --- |
| 3,300 | 736 | 426 | 169 | 117 |
| 6,300 | 1,489 | 563 | 520 | 243 |
| 9,300 | 2,027 | 599 | 841 | 234 |
| 18,300 | not run | 1,065 | not run | 408 |

The cost grows a fifth as fast, but **it still grows.** The largest part left is each echo's summary, which looks at every loose lane. After that comes each tablet's link, which walks its own waiting chain.

## A backlog on a long link

A tick travels uncompressed, since one alone gains little. But a backlog's ticks are much alike, and a socket carries only a few megabytes in a round trip.
So a stream is compressed where the round trip is 50 ms or more, and the peer can expand it. A message that saves too little, as with shifts, goes as it is.
In the simulator's test, 1,500 ticks of one order each take 213 kB in place of 376. A spike took 93 MB to 64, and 9.8 s to 8.1, in one pair at 110 Mbit/s.

Several sockets or several peers for one backlog were not built. At full size, checking and committing the backlog takes longer than sending it.
`twinlaw fleet --plants 7 --sites 7 --split-sites 1 --plant-cores 2 --tablets 7 --order-rate 3000 --duration-s 24 --split-s 2 22 --parts 5000 --thorough-plants 0` converged in 2.9 s after the split, and in 3.5 s before.
That is one pair, and the builds differ in other ways too. No split has been timed at full size with these changes, and no storm at any size.
