# How a tablet learns when an order was given

A dated value counts after a rework, a void or the end of a release only if it was taken after that order. A receipt's time may be from a slow clock, so a tablet
went by when it heard of the order. That was safe, and [wrong for the commonest routine](bugs/file-from-before-a-sync-makes-an-escape.md): the machine measures, and the tablet syncs only to load the file.
The missing fact is the order's age. A plant knows that by its steady clock, which nobody sets.

## How the age travels

Only the last was built. The others were set aside by reasoning, and have no figures.

| option | why not |
| --- | --- |
| An age beside each order in the answer to a work list | A whole-history tablet gets packs and no such answer, and neither does a tablet that had the order from a carrier or a file. A download that goes on after a break would bring stale ages. |
| One age for each lane, that of its last order | A later hold would make the revision before it seem new. |
| The plant's whole timeline, and each run's place in the plant's log | Every run would carry a position, though few orders need an age. |
| The offset between the plant's two clocks | It assumes that the wall clock has not been set since the receipt, which is the very fault. |
| **The tablet asks about the few orders that matter, after it has admitted them** | |

Only a rework, a void of a gauge, and the end of a release or a recall part old values from new ones. The scan that checks each run notes those, so nothing is decoded again.
A sync that brings none sends nothing more.

## What the plant keeps

The plant keeps no time for each order. It keeps stretches of its log, each with the first and the last time of a commit in it, and finds an order's stretch through the index.
Old stretches are joined up to 1/1,024 of their age, which bounds them at 2.5 MiB.

The answer has two bounds, where the first plan had one. With a lower bound alone, a joined stretch would turn a value from just after the order into a sure escape. With both, a date between them is
unsure, and a restart is simply an answer with no upper bound. What a plant fetches before it is ready gets none either, since a wiped plant may have held it before.

## What it costs

A new tablet's first sync with one plant on the same machine, five times each, in a test build on a busy machine. Each part has a plan and one more order. The voids are the worst case, in which every part needs an age.

| parts | the other order | sync | bytes sent | bytes received | round trips |
| --- | --- | --- | --- | --- | --- |
| 400 | a hold | 45 to 70 ms | 263 | 16,869 | 1 |
| 400 | a void | 57 to 93 ms | 16,964 | 19,513 | 2 |
| 10,000 | a hold | 214 to 266 ms | 685 | 454,127 | 1 |
| 10,000 | a void | 269 to 365 ms | 429,608 | 522,740 | 4 |

So an age costs about 50 bytes, and a sync that needs any costs a round trip and a commit at the tablet. The lanes can be read before that. This has not been measured in a shift change.

## Traps

- **A gauge's mark stands for all its voids.** The void that reaches a tablet last may be the older of two, so the mark's news is the latest of any of them.
- **Seconds.** A date in the second in which the tablet heard has always counted as after it. The same for the plant's time would let a value count that was taken 0.9 s before the order, so that is compared exactly.

## Another plant's order

At first a plant dated every order from when it got it. A value from the time of a split then counted as taken before the order, and made a false escape. To give no upper bound for another plant's order would
turn a true escape into a contest whenever a slow plant's order is served by its neighbour. So the bound is when that plant was last heard without the order, which the questions for releases already tell, at no cost in messages.
