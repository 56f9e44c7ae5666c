# What grows in the largest plant

**Problem.** In the reference shift change at `7d8f697`, the largest plant's receipts had a p99 of 48 to 401 ms in each 15 s up to the
465th second, and mostly 1.2 to 2.6 s from then on. We took it that the busy lanes had outgrown the cache again, as in
[folded-lanes.md](folded-lanes.md), and that loading and folding them had filled the two cores.

## A rig with a tape

A run of the whole fleet takes 77 machines. `plant_growth` records once what the rest of the fleet sends to the largest plant, and then
plays that into a new copy of it, on one thread, in about four minutes. The others' ticks name this plant's receipts as parents, so a
change that alters one byte of a receipt which they built on stops the run. It has no sockets, HTTP or deferred ticks, and its other 39
plants are one writer, 20 ms away. The [figures](earlier-figures.md#through-one-shift-change) are from it.

**Wrong guess: there is a cliff in the lanes.** The rig has none. Orders went from 14% of a core in the first minute to 24% in the tenth,
and most of that rise came in the first four. Serving tablets their work lists grew faster, from 3% to 13%. Everything together was half
a core, so most of the real plant's time is spent outside what the rig runs. **The stall was not reproduced, and its cause is not known.**

In the seventh minute the profile was flat. Of all samples, 16% loaded runs, 8% folded them, 7% searched the index and 3% freed states.
By the ranking, two thirds of orders are on lanes that are too short to be worth keeping, and such a lane's runs double during the shift.

## Two ways for a tick to stall

- **It freed a merged index.** The last holder of a snapshot unmaps the old segments, and so frees their files. That was a tick, with the
  commit lock, for 112 to 142 ms in the sixth minute of six runs, with the disk in memory. A large map is now dropped on a thread of its
  own, and that minute's longest tick took 7 ms. We found it only because the rig prints the longest call beside each total.
- **It could wait for the catalogue.** That thread has the lowest priority, and took the locks of the scheduler's lanes to fold them. On full
  cores it may not run again for a long time. It now only skims while over 50,000 entries a second arrive. This was found by reading, and
  no run shows that it happened. The price is that listings by status are slow until a shift change has ended.

## Options for the lanes

| option | outcome |
| --- | --- |
| Keep the [sifted state](cold-lanes.md) up, and never give passing measurements a row | Built. Memory after ten minutes went from 1,356 to 1,015 MiB, and orders' time fell by 7%, in one pair of runs. |
| Load a run from a small tick without hashing or caching the tick, in one read | Built. We expected 5% of the whole, and could not tell its share from the noise. |
| Also keep no frame that the scheduler loads | Dropped. The shift change gained nothing that showed, and loading 20,000 neighbouring parts went from 1.3 to 1.9 s. |
| Fold a tick's own runs only into lanes that it opens again | Built. Ticks went from 3.0 to 2.8% of a core, and that of a hold on 20,000 parts from 486 to 378 ms. One pair of runs, with the two rows above. |
| Interpolate in the search for an order's key | Built, and not measured by itself. The search still takes about 5% of the whole. |
| Bound ordinary parts in the readers' cache | Built. Single readings had filled its 128 MB in two minutes. |
| States on disk, with only fingerprints of past effects | Not built. By the ranking, this plant comes to the part of rank 27,000 once in a shift change. So about 70% of its loads are first visits, which no saved state helps, and the gain would be some 3% of a core. |
| Leave tablets' runs unread for a hold, a lift or a move | Not built. A receipt's parents need the ids of those that are heads, which the index does not have. We put the gain at 1% of a core. |

**Sifting used to be given up early.** Any rework in a lane ended it, and so did the ninth sifting, of which each disposition caused one. Every
busy lane thus had a row of about 100 bytes for each measurement, and copied them all whenever a tablet's run was still spreading. Now:

- A new run or a disposition updates the sifted state. Only a revision or a void starts it again, and that is at most 16,384 patches.
- A measurement is kept if its run saw a rework of its characteristic.
- A passing measurement by a voided gauge is sifted out like any other, and leaves a mark only if its run saw the void.

A property test compares the kept sifting, a new one and the full fold after every run, also out of causal order and with false
references. It passed 2,000 seeds, and caught four of five planted faults. The fifth was a late rework of a measurement that had been
sifted out, which has an example of its own.

## Together

In three pairs of runs side by side, from `ae78556` to `414845e`, which has other work on the log and on serving too:

| tenth minute | before | after |
| --- | --- | --- |
| Orders, share of a core | 24.4% (20.6 to 24.8) | 18.8% (18.1 to 20.3) |
| All work | 49% (42 to 50) | 40% (39 to 43) |
| Memory, MiB | 1,349 | 866 |

Over three shift changes in a row, the third's memory went from 701 to 432 MiB. Its processor time is still 1.35 times the first's. In
one profile of each, serving work lists was 22% of the first and 34% of the third, while orders went from 30% to 27%.

A profile of the real largest plant at its 500th second, in a fleet of 17 plants and with most of these changes, had the rig's shape at
twice its cost. Orders took 38% of a core, importing ticks 21% and serving work lists 8%, and half a core was idle.

## What is left

An order's cost is not yet independent of its lane.

- A lane that is not in memory is folded from its start. States on disk are still the way on, once plants have weeks of such history.
- A state grows by its orders and by its tablets' runs, until the cache's 1.1 GB are full.
- Past 16,384 patches a lane has rows, and an order may have to weigh them all again. With 3,000 writers the longest tick took 77 ms.
- A hold on 20,000 parts takes 20 µs a part in its tick, with no one cause, and other orders wait for that.
