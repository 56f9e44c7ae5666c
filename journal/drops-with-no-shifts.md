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
