# What each added plant cost in version 0.1.0

These runs asked what a plant pays for the size of the fleet, apart from the load. At that time every plant pinged every other at a
fixed rate, sent its ticks to each one itself, and [spaced them](tick-spacing.md) by the number of plants. None of that is so now:

| then | now |
| --- | --- |
| Four pings and pongs a second for each other plant | A link is [pinged only when it is silent](../spec/protocol.md#heartbeats), and less often in a larger fleet. |
| A gap of 1 ms between ticks for each other plant | [The wait follows the fleet's rate of ticks](tempo.md). |
| Each plant sent its ticks to every other | [Relays carry them from site to site](relays-by-site.md). |
| A late keeper was replaced every time | It is [replaced ever less often](../spec/protocol.md#keepers) while that does not help. |

The table below has not been measured again since. `fleet_cost.py` is in [experiments/growth](../experiments/growth/fleet_cost.py).

## From 10 to 200 plants on one 32-core machine

```sh
fleet_cost.py twinlaw --plants N --tablets 4 --patches 5000 --order-rate 8 --hold-probe-rate 2 --duration-s 20 --thorough-plants 0
```

The load is light and the same at each size, so what grows is the cost of the fleet itself. These are from `e0e473f`, with disks in
memory. Other work kept the machine over 90% busy, and that is most of each time. 10 and 40 plants have the median and the worst of
three runs, and 100 has one run.

| figure | 10 plants | 40 plants | 100 plants |
| --- | --- | --- | --- |
| The median plant's share of a core | 2.4%, 2.6% | 3.5%, 3.5% | 5.1% |
| Messages that a plant receives a second | 54, 55 | 177, 178 | 437 |
| Their kB a second | 14, 14 | 16, 16 | 20 |
| A plant's peak memory, MiB | 26, 26 | 30, 31 | 31 |
| Catch-up, longest, ms | 56, 109 | 104, 225 | 483 |
| Order to receipt, median, ms | 7.3, 10 | 9.0, 14 | 16 |
| Its p99, ms | 30, 30 | 35, 47 | **279** |
| Hold readable at every plant, p99, ms | 32, 51 | 47, 106 | 418 |

A plant's cost grew in line with the fleet: each other plant added four pings and pongs a second, and 0.03% of a core.
[Tick spacing](tick-spacing.md) has the cost of ticks at 4,000 orders a second.

**200 plants pass every check, but have no fair times.** One run of 25 s, at `2256c46`, shared 16 cores with other work and
overloaded them. Catch-up took up to 2.5 s, receipts 295 ms with a p99 of 1.0 s, and holds 3.0 s. A plant's peak memory was 42 MiB.
By the table, 200 plants need about 16 cores between them before any real load.

Two things cost more than that:

- When all plants start at once, each of 80 received 5.7 MB before any order, or 72 kB from each other plant.
- A plant declared new keepers to every plant whenever one was 250 ms late. If the whole fleet was short of processor time, that added
  to its load. In the run of 200, a plant's disk grew by 4.7 MB for 289 orders and 20,000 patches, against 0.3 MB with 100 plants
  that were not overloaded. That these were declarations is inferred.
