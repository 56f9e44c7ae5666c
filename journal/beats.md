# A busy site keeps a beat

## The problem

On the reference fleet the machines were 7% idle, and [small packets and commits took most of the rest](full-size-after-the-redesigns.md). `crates/sim/examples/order_waits.rs` now counts them by kind, at that shape and with no shifts.
It gave a median plant 2,860 packets a second, where the real machines had shown about 2,800.

| a second, in and out; syncs of 0 to 2 ms | median plant | busiest hub | largest plant | mean |
| --- | --- | --- | --- | --- |
| Questions and echoes for releases | 1,950 | 1,880 | 4,690 | 1,580 |
| Ticks to keepers, and their answers | 770 | 1,100 | 720 | 1,040 |
| Bundles of the tree | 170 | 1,870 | 150 | 520 |
| Tallies, pings and comparisons | 110 | 270 | 230 | 150 |

So releases were half of all messages, and keepers a third. Each tick went to four mates and two plants elsewhere. We had suspected statuses too, and they were 5%.

**The floor.** The hold's 200 ms leave room for a wait of about 20 ms at each end. A plant then needs a bundle and an answer for each beat. Each of its 45 ticks a second needs two packets with the hub, two with another site,
and two for the tick that it keeps in return. That is 370 packets and 140 commits a second, and at most 400 and 150 at any rate of orders.

## The design

[The manual](../spec/protocol.md#the-beat) has the rules. A letter is the same question, echo or answer as before, on another road, so P9 and the keepers' promises rest on the same reasoning. A letter names the starts of both its plants.

| option | outcome |
| --- | --- |
| The hub answers for its mates, with one summary | Not built. It must first hear each mate anyway, and would have to name ticks that wait only in its memory. Separate echoes are 3% of the bytes of ticks. |
| An echo that names only older ticks | [Not exact](waits-of-an-order.md#what-was-not-built) |
| Mates' answers wait for the next beat | Not built. It saves one packet for each tick, and adds most of a period to each receipt. |
| The copy at another site goes from hub to hub | Not built. It would halve a plant's packets again, but adds two hops to the path that sets receipts. |
| Beats on the wall clock, so that all sites agree | Not built. The clocks of the reference fleet are tens of milliseconds apart. |
| A tick aims to end 4 ms before the beat, and goes straight to its keepers if it sees that it is late | Built first, and wrong: see below |
| **The hub says when a tick has missed, and one in twenty may** | Chosen. The hub passes such a tick to its mates at once. |

## What it gained

| in virtual time | packets with data, and without: median plant | busiest hub | mean syncs | mean turns of the core | p99 of receipts, releases and holds, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 2,860 and 880 | 4,640 and 1,280 | 386 | 1,360 | 45, 241, 148 |
| The beat, letters, and one keeper elsewhere | 670 and 140 | 2,780 and 670 | 273 | 770 | 49, 250, 146 |
| With all later changes | 610 and 180 | 2,530 and 520 | 284 | 770 | 49, 249, 159 |
| The same at 10,000 orders a second | 650 and 200 | 2,470 and 600 | 276 | 920 | 52, 262, 163 |

Packets fell to a fifth, and no longer grow with the orders. **Commits fell by only a quarter,** since each plant still commits its own tick, the bundle and one tick from elsewhere apart.
Forty plants at one site had p99s of 28, 64 and 52 ms in the simulator, and at two sites 42, 86 and 57. A hub of twenty still has 4,700 packets a second.

On a quiet machine with 32 cores and folders in memory, builds of the first two rows took turns at `twinlaw fleet --plants 40 --sites 8 --tablets 40 --order-rate 4000 --duration-s 12`, with 100,000 parts of five entries.
Each had three runs, of which one was stopped for taking over 75 s. Every answer of the others was right.

| each run | before | with the beat |
| --- | --- | --- |
| Cores of the median plant | 0.55, 0.55 | 0.42, 0.44 |
| Its switches a second | 5,200, 4,850 | 2,600, 2,680 |
| Cores of the largest | 0.76, 0.76 | 0.57, 0.60 |
| Receipts, p99, ms | 70, 94 | 82, 96 |
| Releases | 250, 250 | 279, 270 |
| Holds | 238, 319 | 213, 258 |

On the reference fleet, with other changes and on other machines, a median plant had about 1,100 packets a second, and its machine was half idle. In calm stretches of one unchecked run, the medians and p99s were 45 and 130 ms for receipts, 216 and 370 for releases,
and 195 and 360 for holds. **So no p99 was met.** The host took 15 to 50% of the time of a fifth of the machines, and those were last most often. Some clocks also seemed 40 to 50 ms ahead: at four plants hardly any hold showed sooner than that, against 1 to 6 ms at most others.

It costs a release 10 to 25 ms, and a site's receipts now pass through its hub. A hub therefore carries no shifts between sites, and keeps for no other site. Neither was timed apart.

## Wrong guesses

- **That a plant can tell whether its tick is in time.** It sees the beat one hop late, and its tick needs another. Those hops take no time in the simulator, and probably took the whole margin on real machines.
  There a hub's median receipt was 33 ms, and its mates' 43 to 47: half a period more. The hub's word replaced the margin after the runs above, and a test with slow hops shows it. It had not been timed on the fleet when this was written.
- **That a fifth of the packets would be half of the processor time.** It was four fifths. Checking and storing other plants' ticks is now the largest cost.
- The wait for a tick keeps [its feedback](tempo.md), and is now the period. We tried no other constants. The first few absent plants no longer lengthen it, where one dead plant in 40 had counted as 30% more ticks.

## Checking P9 for letters

An echo bears its question's time, and a letter counts only at the start that it names, for a sender whose start still has a link. So a late letter is only an old answer.

The theme `beats` keeps a site busy through a split. With a hub that echoes for other plants, 13 of its first 60 seeds break P9. The release must come over 5 s after the hold, and before the silent links end at about 5.5 s.
Two earlier drafts caught nothing in 40 seeds each: they also cut off sites that had a majority, or fleets whose plants had not all met.

## An idle plant

A fleet of 40 now asks every 3 s in place of 1.5, and pings its far links half as often. The core also writes urgent messages to their sockets itself, which saves one wake-up in three.
Old and new fleets of 40 ran side by side on four cores of a busy machine, three times, from 12 s after their last order. The changes were not measured apart.

| median plant | before | after |
| --- | --- | --- |
| Processor time, ms a second | 19, 19, 21 | 15, 17, 13 |
| Sleeps a second | 255, 270, 281 | 129, 128, 142 |

One run of the new build alone, from 65 s after the last order, gave 9.7 ms and 79 sleeps. So the aim of 10 ms is met narrowly at best.

## Faults at the peak

In that unchecked run the largest plant lost power, and the longest of 495 catch-ups over the other plants took 2.4 s.

Two sites converged 31 s after a split of two minutes, against 15. Their hub had no idle time, and importing the backlog had only a fifth of it. Merges, lanes prepared for lists, and echoes that could not be met took 15% at a mate, and now wait for the backlog to end. That is untimed.
Receipts had a 90th percentile of 3.3 s meanwhile. The likely cause is a tick that builds on more of the backlog than its keeper elsewhere has, so a lagging site's hub is now asked first.
