# Work lists of many short lanes

**Problem.** A list of thousands of short lanes gave 35,000 entries for a second of a plant's processor. The target was 150,000, and the goal 500,000. And the first sync of a million parts made holds wait for seconds.
[The entry on file rows](file-rows.md#how-the-figures-were-taken) says how rough the figures are.

## It depends on how the parts lie

`work_lists BINARY FOLDER short PARTS STRIDE` serves lanes of seven entries.

| entries for a second of the plant's processor | `cb3e7c20` | before | after |
| --- | --- | --- | --- |
| 5,000 parts in a row | 1,310,000 | 1,230,000 | 1,330,000 |
| 2,000 parts, one in every 20 | 125,000 | 78,000 | 120,000 |

Neighbours go as stored frames, and cost little. A scattered list takes a few runs from each frame, and each needs a proof. So the plant expands the frame and hashes all its runs, to send a twentieth of them.
With one part in 40 and one entry on each, hashing was 46% and expanding 17%, and the rate was 17,000.

The gain of 1.5 over the like build comes from the stencils' writer and from hashing a frame's leaves together. **Scattered lists miss the target,** and we did not time an early list of an ordinary shift again.

*Wrong guess: our own benchmark.* Its plant had never been founded, so each sync waited two seconds, and about 30 ms of idling was counted as the list's cost. The example now founds its fleet.

| option for scattered lists | cost | decision |
| --- | --- | --- |
| Keep each frame's leaves or inner nodes on disk | Up to 32 bytes a run, where a run of two values now takes about 100 with its index | Not built. It is the next gain, and worth up to 1.9 times. |
| Send whole frames | 20 times the entries, and tablets hold parts that they do not follow | No |
| Smaller frames | A new choice for sealers, and old packs stay | No |

**Roofline.** A proof needs the hash of every other run in its frame. At about 130 ns a run, one part in 20 cannot cost under 2.6 µs for each run that is sent, before any frame is expanded.

## A long list no longer makes holds wait

The state machine put all parts of a request on its watch in one turn, and took a forgotten list off in one turn too. Now it does 4,096 parts, and lets other work have its turn.
The request with least left goes first, so a short list never waits for a long one. The answer begins after the last slice, from the history as it is then, so no change between two slices is missed.

We did not build the list on another thread: its watchers share one table with all other lists, and merging would be the same work.

The worst hold beside a million parts waited 2.6 to 2.9 s at `cb3e7c20`, and now waits 0.2 to 0.3 s.
