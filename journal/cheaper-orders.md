# A second try at a cheaper order

This goes on from [order-cost.md](order-cost.md). **An order became about a seventh cheaper, and is still far from its floor.**

## How it was measured

- **The tape.** `plant_growth --reference --parts 400000 --tablets 750 --order-rate 10000 --duration-s 60` is the largest plant at 2.5 times the reference rates, with no sockets. Variants ran side by side on a loaded machine, and swapped cores five times a second.
  Equal variants then agree within 2%. On fixed cores they had differed by 11%. Each figure is one run.
- **Three real plants** on four cores of a quiet machine, with 800 orders a second at the largest, by `experiments/order-cost/rig.py`. Each variant ran three times, side by side. So small a fleet does not wait for company, and its ticks are nearly all of one or two orders.
- **A profile of a median plant** of the reference fleet, at `b299ff02`.

On the tape an own order took 127 µs to load its lanes, 43 in its tick and 8 to parse. Importing took 20 µs for each foreign order, with the shifts and the index's upkeep.

## What was kept

| change | gain by itself |
| --- | --- |
| A lane of 512 entries has its patches folded once four orders have asked about them. Each revision or void used to have them all [sifted](cold-lanes.md) again. | Loading went from 127 to 99 µs on the tape, and its longest call from 27 to 12 ms. Memory rose by 5%. Two orders and 200 entries gained no more. |
| A new release waits for the other plants at once. It used to go through a tick that could only send it back, and no tick may overlap such a one. | With syncs of 1 to 5 ms, receipts' p99 went from 53 to 60 ms to 39 to 43, for 8% less processor time. With quick syncs it gained nothing, and **cost** 7% more. |
| Plants are kept apart from the 6,000 tablets in the store's maps of writers, and an order no longer brings the history hash's tips up to date. | Not timed. Those look-ups were about a tenth of the time of the median plant's urgent threads and state machine. |
| A long log gets up to 1 MiB of [zeros ahead](zeros-ahead.md). Batches over 32 KiB got none, and a busy fleet's are that large. | Of 50 batches of 60 kB, under 12 lengthen the file, where all did. With small ticks no gain showed. It was not timed with large ones. |

## What lost, or was not built

| option | outcome |
| --- | --- |
| Not parsing an own tick again | Not built. That is 2 to 3 µs of 180. |
| Checking only the newest signature of a chain's ticks | Not built. A batch nearly always has one tick from each plant, and signatures are 2% of a real plant's busy time. A stored tick with a bad signature would also give proofs that no tablet takes. |
| Giving a job to the thread that slept least | No difference in three runs. It is `experiments/order-cost/latest-thread-first.patch`. |
| Four times the room for short lanes | Loading took 8% less, for 380 MiB more. |
| Huge pages for the heap | 8% less on the tape and 4% at real plants, for 8% more memory. Two trials on the reference fleet's machines have shown no gain. |
| Larger thread caches in jemalloc | No difference. |
| Ticks compressed at zstd's level −1, or in frames of 8 orders | 2 µs an order, and nothing. |
| Ruling out a dictionary's places by one byte | No difference. |
| A build guided by a profile | Not tried. A profile goes stale with each change, so a plain `cargo build` could not have it. |

## Two syncs for an answer

A trial build wrote the parity and the note with the records, and so answered after one sync at the plant and one at its keeper. With syncs of 1 to 5 ms, receipts' median went from 29 to 18 ms, and their p99 from 39 to 43 ms to 26 or 27.

That is the most that any such design can gain, and **it was not kept**. [The proof](log-format-2.md#one-sync-cannot-keep-those-promises) stands, and holds at a keeper too: a copy that is lost in silence makes it vouch falsely.

- **Keepers that answer on raw bytes** were not built. They would skip checking a tick, which takes a tenth of a millisecond. But the shelf has three syncs where the log has two, and the log would still need its own.
- **A sync apart for shifts** was not built. A tick that shares a shift's sync waits [2 to 4 ms longer](syncing-off-the-lock.md#measured) in a storm. A disk flushes one at a time, so a second file would make it wait for a whole sync.
- **The cut's fallbacks** stay. [Refilling holes](refilling-holes.md) covers none of their cases.

## Where a median plant's time now goes

Of its two cores, 45% are busy. Syncs take 8.5 with the kernel's workers, the state machine 7, sockets and the tunnel 11, foreign ticks 6, loading lanes 3.4 and its own ticks 1.2.
Nearly every function there waits for memory. Each beat wakes the plant with cold caches, and makes three commits in a row: its own tick, a tick that it keeps for another site, and the bundle. Fewer commits are the next thing to try.
