# Drops that read no shifts

## The problem

At [full size](working-day-at-full-size.md), drops cost each plant 0.3 to 0.4 of a core once they reached the day's own log. Four profiles showed that a drop expanded each shift up to four times.

| work | share of a busy machine | what it was for |
| --- | --- | --- |
| Expanding the stretch, and asking every directory about each leaving part | up to 18% | Finding the few lanes with a strike |
| Bringing the catalogue up to the new floor | up to 8% | The rows of those few lanes. All the other rows went with the drop. |
| Expanding the log after 128,000 runs had come between two rounds | up to 10% | Names, of which a crowded cache takes about a hundredth |
| Expanding the packs of lanes that are dropped for the first time | up to 3% | Their names, for the file of ends |
| A binary search of each chain, with a look-up for each step | up to 1.5% | Where 6,000 chains stand at the floor |

The third fed itself: a slow drop let the list of names overflow, which made the next one slow.

**Roofline.** A second of the day has 250,000 values, but only 6,600 runs and about three strikes. Nothing that a drop decides depends on a value.
It must read 4.3 MB, and handle each run's row in the index and each lane's ends. At 3 µs a run that is 0.02 of a core. One expansion costs about twice that.

## What changed

- **Strikes come from the era.** The era on which the floor is to rest lists each part that has ever had one. The index says which of those are leaving.
  With over 32,768 on that list, or with eras of an earlier format, a drop still starts from its own parts.
- **A drop does not wait for the catalogue.** It folds those few lanes itself. The catalogue discards a dropped lane's row at its next save, so a mark there did not outlast a restart. A drop's marks now go in a note.
- **Names come from a frame's literal bytes,** with no stencil and no row read. Only caches go by those names, since no reader checks that a stencil's rows are measurements.
- **A crowded cache has a cutoff.** Once it has left a part out, no earlier run gets a look, since that run's part would have gone first. The list of commits' names keeps its latest runs, and the log is read from its end back to the cutoff.
- **A short chain takes one look-up.**

| option | outcome |
| --- | --- |
| One expansion for all four users | Not built. It keeps 0.04 of a core for values that nobody needs. |
| A longer list of names | Not built. It only moves the overflow, and still asks the name sets about each run. |
| Note strikes at admission | Not built. It needs a new row in the index, and the era has the list already. |
| Find strikes in the literal bytes too | Rejected. Another encoder could put a correction in a row, and a hold would be missed. |
| End the fetching ahead of a crowded cache | Not done. It is what keeps the latest parts at hand when an archive dies. |

## What each change gained

[`drop_cost`](../crates/ordered/examples/drop_cost.rs) feeds one plant the reference rates on a million parts, with 6,000 writers and a quarter of the budget. One release build had a switch for each change.
Each column is one run of 96 s, of which the last 48 count. The cores were shared with many builds, so the figures are processor time, and are high. No catalogue's thread ran, which would have taken up to 0.05 off the strikes before.

| cores | a drop each 8 s and a round each second: before | after | a drop each 24 s and no rounds: before | without the list and the cutoff | after |
| --- | --- | --- | --- | --- | --- |
| Strikes | 0.216 | 0.002 | 0.210 | 0.076 | 0.002 |
| Recent parts | 0.190 | 0.187 | 0.144 | 0.158 | 0.084 |
| Planning the rise | 0.022 | 0.017 | 0.011 | 0.009 | 0.007 |
| Comparing, the ends and the rise | 0.030 | 0.027 | 0.015 | 0.017 | 0.014 |
| All | **0.458** | **0.234** | **0.379** | 0.260 | **0.107** |

Not waiting for the catalogue gained 0.13, and the era's list 0.07. The cutoff gained 0.07 where names overflow, as they did at full size, and nothing elsewhere.
The names from literal bytes gained nothing in these runs, for the reason below, and have not been timed since. Short chains gained about 0.003, which is within the noise.

## What is left

**The goal of 0.1 of a core is missed.** Recent parts are now four fifths of a drop, and their profile is flat: a third looks up pages, a fifth notes runs, and a fifth tells the cache, which walks all its blocks each time.
The benchmark's parts have little history, so its 512 kB a second may buy more look-ups than a real plant's. We did not count them. The next steps would be to charge a look-up its processor time, and to tell the cache only of differences.

- Each comparison with an era still asks the index twice about each chain that has moved. A drop makes about three of those, and the benchmark one.
- The catalogue of a busy plant now falls behind the floor and begins again there. Its thread's twentieth of a core is then wasted, and a first listing skims up to the whole log, as it did before.
- A fleet with eras of an earlier format, or with very many struck parts, pays the 0.076.

## A second reading

A model that had not written this found [two ways to lose a mark](bugs/drop-and-restart-lost-a-struck-mark.md), and so a hold. Both are fixed. It found nothing else:

- The note is durable before the floor rises, so a kill in between only leaves a needless mark. `cb3e7c20` takes notes under any key.
- Listings, searches and recalls met a catalogue behind the floor before, at each drop that had no strike. Their code has not changed.
- The names from literal bytes cannot mislead the file of ends, which takes a name only if its hash is the row's key.
- The overflow of the list of commits' names now has a test, and was right.

## Wrong guesses

- **The overflow was nearly all of the cost of recent parts.** With no overflow they cost more, since frequent rounds do more look-ups and tell the cache more often.
- **A small fleet would show the cost.** On shared cores its eras fell behind, and it hardly dropped any of the day's log.
- **Right names show that the short way was taken.** The header's decoder also looks at the first entry, so each frame of file rows fell back to being expanded.
  A profile showed that. A test now reads the names of a pack whose frames cannot be expanded.

## A dropped part with no mark

The second reading left four ways to have no mark, such as a leap, and such a plant exported the part as released until another plant's hold came. One rule ends that: once a plant has dropped
history from after the upgrade, it takes every part for changed since then. That replaced two look-ups, in the marks and in the catalogue. The price is that an export now holds a part that
was released before the upgrade on a value in question, as a new entry already did. This came after the last fault runs' build, and has only scripted tests and the simulator's.
