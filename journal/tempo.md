# The wait for a tick follows the fleet's rate of ticks

This replaces the rule of [tick-spacing.md](tick-spacing.md). The wait has since been [shortened at remote sites](waits-of-an-order.md), and has become the period of [a beat](beats.md).

## The problem

Every plant checks and stores every other plant's ticks, so the fleet's cost is set by how many ticks it makes. The old rule left
1 ms between a plant's ticks for each other plant, up to 40 ms. It made a quiet fleet of 40 wait for nothing, and it stopped
growing just where larger fleets need it.

## The options

Each figure is one run of 40 two-core plants at the reference rates, stopped after about a minute.

| option | ticks a second | the largest plant's machine is idle | what happened |
| --- | --- | --- | --- |
| A fixed gap of 10 ms, trusting relays to make ticks cheap | 3,000 | 0.62 of a core | In a storm, receipts p99 reached 60 s and holds 80 s |
| A wait of 8 µs for each tick that the fleet makes in a second | 1,800 | 0.85 | The wait settles at 14 ms. The median receipt takes 22 ms. |

We kept that for a while, and it was wrong at both ends. On 8 plants with cores to spare it only added to each receipt: the median went from 5.6 ms
at `aabd7c5` to 9.2. On 40 it left the median plant using 0.76 of a core, and the weakest machines set every p99. A second set of machines gave this
for the first minute, in one run each:

| wait for each tick a second | catch-up, median | receipts, median | receipts p99, by 10 s | holds, median |
| --- | --- | --- | --- | --- |
| 8 µs | 319 to 360 ms | 27 to 31 ms | 92 to 135 ms | 188 to 229 ms |
| 24 µs | 270 to 303 ms | 36 ms | 80 to 115 ms | 176 to 197 ms |

So the rule now has a knee: **no wait up to 500 ticks a second, and 40 µs for each further one.** That gives the reference fleet about the wait of the
second row. Both numbers are in units of what a tick costs, but they were chosen from these few runs.

Over the whole shift change on that set, with every answer checked, one run each:

| rule | catch-up, median and p99 | receipts | holds | the median plant's cores |
| --- | --- | --- | --- | --- |
| 8 µs (2247d54) | 475 ms, 4.0 s | 32 ms, 172 ms | 270 ms, 918 ms | 0.76 |
| The knee (84fe7cc) | 418 ms, 3.1 s | 36 ms, 152 ms | 193 ms, 2.6 s | 0.66 |

The second run's holds were late mostly in its first 50 s. One small plant was far slower than the rest in that run, and we did not find out why.

A gap *after* a tick does little at a small plant, whose 80 orders a second mostly find it over. So the wait begins with the first
order, and others join it. That is why it gathers more than a gap of the same length does.

The rule is a feedback loop: more ticks make the wait longer, and that makes fewer ticks.
The wait is longer in a flood of shifts, during a split and until the plants that were split off have caught up, when
processor time is worth more than a few milliseconds.

A split first multiplied the rate by up to 25. With the steeper rule, that doubled the wait in a fleet of four with one plant away, and it is now 13.

## What it costs

The wait is most of a median receipt, and its ceiling of 40 ms is a guess at what a person does not notice. Past about 1,500 ticks
a second the ceiling holds, and the cost grows with the fleet again.

## After ticks became cheaper

A trial build changed the rule every 20 s through one reference run, so that all three met the same machines. The figures are medians over the
second halves of eight spans each, as median and p99.

| free ticks, and µs for each further one | the wait | ticks a second | receipts | holds | catch-up |
| --- | --- | --- | --- | --- | --- |
| 500, 40 | 26 ms | 1,150 | 34, 65 ms | 164, 236 ms | 270, 778 ms |
| **1,000, 30** | 16 ms | 1,600 | 28, 60 ms | 152, 207 ms | 291, 737 ms |
| 1,500, 15 | 10 ms | 2,200 | 25, 63 ms | 152, 215 ms | 311, 975 ms |

The spans of each row come 20 s later than those of the row above, when lists are a little longer. The third rule buys nothing at the p99, since plants are
fuller. We took the second.

## Full cores no longer lengthen the wait

[A later rule](what-every-plant-pays.md#ticks) counted each tick up to 3.5 times as a plant's cores filled. It added 37 ms to holds in virtual time, and its gain had never been measured.
One build ran `twinlaw fleet --working-day --tablets 200 --duration-s 40` on 32 cores, with the rule switched on or off. Every answer was right.

| the rule | seed | p99 of receipts, releases and holds, ms | the largest plant's cores |
| --- | --- | --- | --- |
| On | 8102 | 68, 115, 80 | 1.36 |
| On | 8103 | 76, 135, 88 | 1.44 |
| Off | 8101 | 70, 102, 74 | 1.51 |
| Off | 8103 | 70, 102, 72 | 1.40 |
| On, while the host took time from the cores | 8101 | 242, 319, 254 | 1.44 |
| Off, likewise | 8102 | 279, 344, 295 | 1.45 |

The rule saved no processor time that shows, and made releases and holds later. The last two rows hint at a gain on robbed cores, but they differ in their seeds and in how they were robbed.
So the rule is gone, and is kept as `experiments/longer-waits-on-full-cores.patch`. It was not timed with 40 plants, where the wait is nearer its ceiling even without the rule.
