# A shift with two values on each part

**Problem.** A value of such a shift cost a plant 1,519 ns. The target was 1,000, and the goal 500. Each run has a header, an id, a leaf, a parent to find and a row in the index, and only two values share those.
[The entry on file rows](file-rows.md#how-the-figures-were-taken) says how rough the figures are.

## Where the time went

| share of a plant that gets the shift from another | |
| --- | --- |
| Parsing runs, and scanning their entries | 14% and 8% |
| Hashing runs, and then their leaves and trees | 10% and 7% |
| Expanding frames | 9% |
| Noting each run's facts, and sorting them | 8% and 5% |
| Admitting, with the index's probes | 19%, of which 11% |
| Flushing the index | 5% |

## What changed

| change | what it removes |
| --- | --- |
| The stencil's checker covers these rows too | The scan |
| A group's runs and leaves are hashed together, and each level of all its trees at once | Each frame's tree ended in levels that were too narrow for the lanes. |
| A group of short items goes on to 96 KiB | The same, for small frames |
| A short ASCII text is checked without a call | Part of parsing |

They were not each timed alone. Together, by `benchmark/file_shifts.py sparse`:

| ns a value | `cb3e7c20` | before | after |
| --- | --- | --- | --- |
| At a plant that gets it from another | 1,118 to 2,445 | 2,455 to 2,671 | 1,000 to 1,479 |
| At the plant that the tablet visits | 1,615 to 3,502 | 3,299 to 3,673 | 1,750 to 2,725 |

That is 1.5 to 2 times as quick as the like build before it. **The target is not shown to be met,** since the best run only touched it.

## Roofline

A run needs six to eight blocks of SHA-256, which is about 130 ns, and one probe of the index, which misses the cache. So about 150 ns a value is the floor with these formats.
Next come a sort by buckets for the facts, and probes that are asked for ahead. Both together are a sixth of the old profile. The goal would also need admission without a `Run` for each item.

## With a note on each part

A load now writes [a note in a run of its own](original-files.md) on each part that it changes. That doubles the runs of such a shift. Six runs of one build on a quiet machine gave these figures.

| for each value | before the notes, other machines | with them |
| --- | --- | --- |
| At a plant that gets it from another, ns | 1,119 to 1,388 | **1,716 to 2,169** |
| Bytes on the wire, and on disk | 31.9 and 49.6 | 52.8 and 88.2 |
| The same time for a CSV log with 125 values a part, ns | 233 to 304 | 258 to 322 |

The bytes are exact, and the times are not a pair. **The target of 1,000 ns is missed by more than before.** The log met its 300 ns in four of the six runs.

The profile is flat. SHA-256 takes 12%, page faults 9%, the index's probes 6% and the sort of the facts 4%. The probes are already asked for ahead.
Each item is copied about eight times on its way to the store, which takes about 4%. We wrote a change that lends items instead, and left it out, since runs differ by more than it could gain.

[Sealing the notes apart from the rows](original-files.md#sealing-the-notes-apart) made a log cheaper, and did nothing for this shape.
