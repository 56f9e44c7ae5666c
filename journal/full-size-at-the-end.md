# The last runs at full size

## The questions

[The earlier runs](working-day-at-full-size.md) left no working day of 40 plants read back whole, and never played the rough day.

1. Is the working day right at full size, and what are its figures?
2. Does the rough day hold, with a power loss at the largest plant, and with plants of both releases?
3. Is the reference shift sound at 2.5 times? How long are the storm and the recovery from a split of 120 s, and what are the reference shift's own figures?

One machine cannot answer these, since a plant's costs depend on the number of plants and on their distances. The smallest fleet that can is the reference one.

We played in two rounds. The first, with `a3b62611`, looked for wrong answers while there was time to mend them. The second took the figures of `f41d7dea`, which has all of the speed work.
When its rough day could not be read back, we asked one more question: is every answer right through that day's faults in the new formats? A short day can end, so we played that too.

## The answers

**No run that was read back gave a wrong answer or lost an acknowledged write. No run met its targets for catch-up and receipts.** Times are p99s.

| `f41d7dea` | outcome | read back | lost to hosts: median plant; worst |
| --- | --- | --- | --- |
| [The working day](reports/f41d7dea-working-day.txt) | **It does not hold.** Catch-up took 45 s and holds 164 s, and 9% of the orders never got a receipt. | Right | 6.5%; 20% |
| [The rough day](reports/f41d7dea-rough-day.txt), with a power loss | **The whole fleet collapsed,** and had not recovered 14 minutes after the load. | No | 6%; 48% |
| [A rough day of 120 s](reports/f41d7dea-short-rough-day.txt), with a power loss | **It does not hold.** Without the struck and slowed plants, catch-up took 22 s, receipts 86 s and holds 29 s. It refused 22% of the orders, and 511 were given up. | Right | 7.5%; 45% |
| [The reference shift](reports/f41d7dea-reference.txt) | **Not sound,** by its receipts: 672 ms for catch-up, 188 for saving, 135 for receipts, 369 for releases and 721 for holds | Right | 5%; 28% |
| [2.5 times its rates](reports/f41d7dea-faster.txt) | **Not sound:** 2.3 s for catch-up, 10.7 s for receipts and 1.9 s for holds. It refused 3.4% of the orders, and 261 were given up. | Right | 3.5%; 20% |
| [The storm](reports/f41d7dea-storm.txt), with 90 s of orders | **33 s,** against a target of 28. It refused nothing. | Right | 7%; 25% |
| [Ten plants split off for 120 s](reports/f41d7dea-split.txt) | **Converged in 28 s,** against a target of 15. It took 37 s at `78ecab24`, and 25 s before that. | Right | 5%; 28% |

| `a3b62611` | outcome | read back | lost to hosts |
| --- | --- | --- | --- |
| [The working day](reports/a3b62611-working-day.txt) | It did not hold. Catch-up took 214 s and holds 285 s. | Right | 8.5%; 20% |
| [A rough day of 120 s, with eight plants on `cb3e7c20`](reports/a3b62611-mixed-rough-day.txt), and a power loss | It did not hold, and drained ten minutes after the load. Without the struck and slowed plants, catch-up took 42 s, receipts 31 s and holds 73 s. | Right | 10%; 47% |

We did not run the grown fleet, since 2.5 times is not sound.

## The method

The machines, links and S3 servers were [as before](working-day-at-full-size.md#the-method), and no machine was chosen. Each figure is from one run with a new seed, so no difference between two runs is shown to be the build's.
Up to four separate fleets ran side by side. The two rounds took about 595 core-hours.

- **The slow site** had 10 Mbit/s for each of its five plants, each way, to all other sites. That makes 50, but is harsher than one shared line. In the mixed run the cap also covered traffic within the site, and lasted from 24 to 149 s.
- **The short days** had the full rates, with `--duration-s 120 --tablets 600 --parts 200000 --disk-budget 512MiB`. The mixed fleet was unfinalised, and `cb3e7c20` was an optimised build without link-time optimisation.
- **Some hosts started late** in the second round's working day, rough day, reference shift and 2.5 times, most by under 5 s. That counts in the delays.
- **Two kinds of figure in the reports are not times.** An order with no receipt counts until its host stopped, which was after the read-back. A hold probe that was refused counts as the run's patience, 1,800 or 3,000 s.

## The working day

All 150,375,000 patches, 15,000 photos and 2,185,633 answered orders read back as they were sent, and every plant had one history hash. The other 220,376 orders were given up 120 s after the load, and no trail has one.
Nearly all of those were the largest plant's, which answered just over half of its orders.

| | `a3b62611` | `f41d7dea` | must reach |
| --- | --- | --- | --- |
| Catch-up: median; p99 | 11.5 s; 214 s | 2.2 s; **45 s** | 1.5 s |
| Reconnect until saved, p99 | 21.5 s | 2.9 s | |
| Receipts; releases, at the median. Over 1% had no answer, so neither has a p99. | 508 ms; 1.15 s | **217 ms; 442 ms** | 150; 500 ms at the p99 |
| Holds, p99 | 285 s | **164 s** | 700 ms |
| Photos at two sites, p99 | 21 s | 3.7 s | 10 s |
| Orders refused and later answered; never answered | 14%; 7.5%, after 510 s | **3.7%; 9.2%,** after 120 s | 0 |
| A plant's peak memory | 2.85 GiB | **2.69 GiB** | 2 GiB |
| Peak disk over the budget | 1.59 | **1.53** | 1.25 |
| Lag of eras | 827 s | 434 s | |

Without the three plants that lost over 10% of their time, catch-up took 40 s and holds 76 s. From 10 to 290 s, catch-up's p99 in each ten seconds was 1.5 to 6.3 s.

### The bottleneck that is left, and its roofline

**It is the largest plant's two cores, and what archives cost on them.** We profiled that plant and one other for 10 s each at 100, 300 and 500 s, which slows both a little.

| cores, over the whole run | plant | tunnel, kernel and generator | lost to the host | idle |
| --- | --- | --- | --- | --- |
| The reference shift: an ordinary plant | 0.51 | 0.36 | 0.07 | 1.05 |
| The reference shift: the largest | 0.62 | 0.30 | 0.10 | 0.98 |
| The working day: an ordinary plant | 0.95 | 0.53 | 0.09 | 0.43 |
| The working day: the largest | 1.09 | 0.64 | 0.20 | 0.07 |

- **The roofline.** The largest plant can have about 1.15 cores. The same shifts and orders cost it 0.62 with no archives. [The floors](costs-left.md) of file rows and of 600 single values a second add about 0.1.
  So the day should fit in about 0.75 of a core, before photos and archives. That is an estimate.
- **Where the rest goes.** An ordinary plant already takes 0.95, with a tenth of the largest plant's orders. At 300 s, the threads that drop history and read archives had 20 to 23% of each profiled machine's busy time, and imports 7 to 11%.
  Keeping recent parts alone took 13% at the largest plant. Loading lanes for its orders took 4 to 10%, and judging them under 3%.
- **So orders get what is left,** and the largest plant refused from the first minute. Later its lanes are dropped, and each order waits for the archives. Under `a3b62611` it decided only 80 to 230 orders a second, even minutes after the load.
- **The S3 servers filled up too.** From about 420 s each used 84 to 94% of its eight cores, and one answers at most about 11,000 ranged reads a second. So they also limit the last third of the day, and a larger service would do better there.
- **One plant decides the holds' tail.** It lost 14% of its time, fell over a minute behind at 300 s, and stayed behind.

The next step would be fewer ranged reads for each dropped lane and each drop. They cost the plant, its tunnel and the servers alike.

## The rough day

**A slow site drags down every healthy plant.** At 180 s a healthy plant's receipts took about 2 s at the median and 31 s at the p99. The largest plant and its mate were already tens of seconds behind before the power loss at 148 s.

- **History that waits makes the state machine slow.** At 170 s, a healthy plant spent 22% of its machine's busy time in walking stretches of waiting ticks, to see whether it had all that another plant named (`Chains::find`).
  At 770 s another had 47,000 suffixes on its shelf and 66,000 orders queued. It spent 25% in walking them to answer peers (`Held::outcome_of`).
  We infer that ticks waited for shifts that were stuck behind the slow line. Its plants must send about 8 MB of photos and shifts a second, and the line carries 6.
- **The largest plant was never ready again** in the 21 minutes after its power loss. It fell behind the archives and reopened at least three times, and one stop took three minutes.
  Its state machine spent 80% of the machine's busy time in `Copies::lacks_any_by`, which scanned all that was stuck at other plants, for each link, many times a turn. `cb3e7c20` has that scan too. No later change to it has been run at this size.
- **Lifting the cap did not end it.** We stopped the run 14 minutes later. The healthy plants that we asked had nearly all entries by then, but 56% of all orders had no receipt. A plant at the slow site had 133 million of 260 million entries.

That run was not read back, so **nothing shows that a collapse of this depth loses nothing.** The short days are the evidence that we have.

In the short finalised day, the power loss came at 93 s. The largest plant was started again at 108 s, and was ready 116 s later. Three plants at the slow site were still far behind 200 s after the load, and two of those had idle cores.
So at 370 s we took away the delays between the far sites and the archives, and between the slow site and all others, to let the run end. That can only have shortened its tails.

In the mixed fleet, the largest plant was ready 94 s after its restart. An unfinalised fleet logs every photo at every plant, so the disk reached 7.3 times that small budget.
A sixth of the receipts said `copies: 1` with `sites: 2`, [as they do](../spec/sites.md) while a plant's keepers are out of reach.

## The reference shift

The late start caused all of its 2,208 refusals, in the first two seconds. So here is the run without its first 20 s, and the split's run before the split, which started on time on other machines.

| p99, ms | catch-up | saved | receipts | releases | holds |
| --- | --- | --- | --- | --- | --- |
| The whole run | 672 | 188 | 135 | 369 | 721 |
| Without the nine plants that lost over 10% | 623 | | 117 | 319 | 655 |
| From 20 s on | 564 | 175 | 129 | 360 | 643 |
| The split's run, for its first 350 s | 577 | 167 | 124 | 344 | 442 |
| `78ecab24`, for its first 360 s | 525 | 179 | 112 | 335 | 460 |

**Both samples are slower than the 0.43 to 0.52 s and 94 to 121 ms of the earlier builds,** so "no slower" is missed. The machines differed, and we did not time the builds alternately at this size.
Most of the slowest holds were ended by plants that had lost about half of their time in that second.

At 2.5 times, the run from 30 s on took 1.3 s for catch-up, 11 s for receipts and 1.7 s for holds, so the late start does not decide it. Four fifths of the refusals were the largest plant's, and nearly half came in the last minute.
Loading lanes took 23% of its busy time at 150 s, as it did [before](working-day-at-full-size.md#the-other-runs).

## What the runs changed

- **The read-back asks for 64 parts at once,** in place of four. A short day now reads back in one to two minutes, where half of the plants had not finished in four. The full day takes ten to eleven, with both S3 servers full.
- **`--give-up-s` lets a day that fell behind be checked.** At 220 orders a second, the largest plant would have needed a further quarter of an hour or more. We first thought of shorter waits between tries, but that would change the workload.
  An order is given up only if it was never sent or only ever refused as `busy`, and the trails must then lack it. The run still fails for it.
- **The first round's working day came before that option.** We stopped the largest plant while its queue was empty, and started it again with a generator that skipped the open orders.
  So its report names 764 sightings of unknown assemblies. The tallies show that no answered order named one.

## Wrong guesses and mistakes

- We expected a long overtime to be enough for a day to drain. It was for 120 s of load, and not for 600.
- We expected the power loss to be the rough day's worst fault. The slow line was, as far as the profiles show. No run had one fault alone.
- We expected round trips to pace the read-back. With 64 at once, the S3 servers do.
- We allowed 80 s to start 236 hosts, and copying the start time to them took 70.
