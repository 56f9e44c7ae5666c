# Why ticks were late in a storm, though shifts were in the idle class

This goes on from [the refusals](storm-refusals.md), and replaces the rule for pacing there.

## The problem

On the reference fleet a storm took 65 s, where it had taken 43 before shifts were paced, and receipts still had a p99 of 2.2 s. So we ran one storm on a build that logged, every two seconds,
each thread's time on a core and in the run queue, the pace, and the pulls of each kind. It paced shifts only under pressure, and not for late ticks. It took 81 s on a slower set of machines, one of whose tablet hosts started 25 s late.

## What a shift costs a plant

These are estimates from that run's profiles and counts, in milliseconds of a core.

| step | ms |
| --- | --- |
| Verifying | 5 to 6 |
| The generator's reading and trail, which show that the shift is whole | 3 to 4.5 |
| Folding its runs in busy lanes, at the largest plant | about 3 |
| Committing | 2 |
| Receiving it and passing it on | 1.5 to 3 |

The largest plant had about 0.7 of a core left beside its orders. To take 3,000 shifts in 35 s, it may spend 8 ms on each.

## Causes

| what the log showed | cause | change |
| --- | --- | --- |
| The largest plant took 15 to 30 shifts a second with a quarter of its machine idle. | It paced shifts because its *keepers* lagged, which its own rest cannot mend. Such lag also has orders refused. | Keepers' lag paces nothing. In a flood its first 1.5 s count for no refusal. |
| The state machine spent 75% of its time in the run queue, while verifying got half a core. | The threads were probably not in the idle class. A paced plant seldom has the 12 jobs out that made a flood. And one starved window made them nice, ticks then queued, and that queue starved the next window, which doubled the respite. The log did not record the class. | The exchange says when there is a flood. A respite doubles only if other programs took the time, and is otherwise 20 ms. |
| Ticks took 200 to 500 ms whenever the generator caught up on its reads. | Eight reading threads outnumber those of ticks, also at a niceness of 12. | In a flood, reads take turns. Trails and readings are written without making objects, and a commit wakes only the reads that wait for its parts. |
| By the code, one late tick in 100 ms was enough to hold a plant near 60 shifts a second. | A busy part or a host that steals makes single ticks late. | The space grows only while every tick is late. |

The catalogue also pauses in a flood. Ticks' threads now ask for short time slices and the others for long ones, which lets a thread that wakes take the core at once.

## The outcome

Each column is one storm on the reference fleet, each on other machines. The last two had the log's counters in them, and were stopped before their checks. The last also has
cheaper verifying and other changes to orders, so it cannot say what each change gained by itself.

| | `cc0b3381` | the logged run above | `2c3b80fb` |
| --- | --- | --- | --- |
| Until all have caught up | 65 s | 81 s | 52 s |
| The same at the largest plant | 64 s | 76 s | 35 s |
| Orders refused | 0.8% | 3.8% | none |
| The longest wait for spreading patches | 22 s | 38 s | 14 s |
| Receipts, median / p99, ms | 74 / 2,163 | 295 / 6,685 | 135 / 901 |
| Holds, median / p99, ms | 242 / 1,769 | 1,114 / 2,556 | 492 / 1,475 |
| Saved, p99 | 5.4 s | a host was late | 8.3 s |
| An ordinary reading, p99 | 48 ms | 184 ms | 197 ms |

So less pacing shortened the storm and the tails, and the medians and readings paid for it. Two slow machines took 48 and 51 s with their cores full, and 33 plants were done within 35 s.
The largest plant's threads now stayed in the idle class. Its ticks were latest while the generator caught up on its reads.

## Nice threads can keep a core

`experiments/idle-class/chain.c` passes 1,400 requests a second through a chain of ordinary threads that needs 1.3 cores, on two cores beside busy threads. Each row is one run of 3 s, on a machine whose other cores were full.

| busy threads | median / p99, ms | their share of a core |
| --- | --- | --- |
| Four, in the idle class | 2.6 / 23 | 0.68 |
| Four, at a niceness of 10 | 167 / 671 | 0.92 |
| The same, with slices of 20 ms | 4.0 / 35 | 0.69 |
| One, in the idle class | 3.7 / 20 | 0.38 |
| One that also naps every 0.5 ms | 9.5 / 83 | 0.13 |
| None | 17 / 194 | |

The last row shows how noisy this is: the kernel left the whole chain on one core for a while.

## Wrong guesses, and what was not built

- We first made reads nice in a flood. Half of the plants ran so, and their ticks were as late as the others'.
- We expected that a core which runs the idle class never pulls waiting threads, and that naps would mend that. They only lost work.
- Sockets on a thread of their own were not built, since TLS and the pump took under 3% of the largest plant.
- Routes that avoid slow plants were not built. The slowest plant sent 151 MiB where the median sent 816, since its neighbours fetch elsewhere what it does not get round to.
- An order that stands behind one that waits for spreading patches still counts as an ordinary receipt. At the largest plant that was 1 to 3% of the orders, for 2 to 4 s each.
