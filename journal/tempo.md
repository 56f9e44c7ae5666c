# The wait for a tick follows the fleet's rate of ticks

This replaces the rule of [tick-spacing.md](tick-spacing.md).

## The problem

Every plant checks and stores every other plant's ticks, so the fleet's cost is set by how many ticks it makes. The old rule left
1 ms between a plant's ticks for each other plant, up to 40 ms. It made a quiet fleet of 40 wait for nothing, and it stopped
growing just where larger fleets need it.

## The options

Each figure is one run of 40 two-core plants at the reference rates, stopped after about a minute.

| option | ticks a second | the largest plant's machine is idle | what happened |
| --- | --- | --- | --- |
| A fixed gap of 10 ms, trusting relays to make ticks cheap | 3,000 | 0.62 of a core | In a storm, receipts p99 reached 60 s and holds 80 s |
| **A wait of 8 µs for each tick that the fleet makes in a second** | 1,800 | 0.85 | The wait settles at 14 ms. The median receipt takes 22 ms. |

A gap *after* a tick does little at a small plant, whose 80 orders a second mostly find it over. So the wait begins with the first
order, and others join it. That is why it gathers more than a gap of the same length does.

The rule is a feedback loop with no constant in units of a workload: more ticks make the wait longer, and that makes fewer ticks.
A fleet that makes under 125 ticks a second does not wait at all. The wait is longer in a flood of shifts and during a split, when
processor time is worth more than a few milliseconds.

## What it costs

The wait is most of a median receipt, and its ceiling of 40 ms is a guess at what a person does not notice. Past about 5,000 ticks
a second the ceiling holds, and the cost grows with the fleet again.
