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
