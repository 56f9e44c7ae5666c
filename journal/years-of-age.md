# Years of age at a plant

**Problem.** Dropping bounds a disk. But one aged run's memory rose from 204 to 570 MiB, eras could fall on the largest plant, and one merge could hold up all eras.

## Memory

The caches of lanes are bounded at 1.4 GiB together, and let a lane go only when they are full. So parts that had retired filled them, slowly.
Each rise of the floor now lets go of the lanes that were last used before the log's new beginning. A timer lost, since a night with no orders would have emptied the caches just before a shift change.

## Merges

Eight directories became one inside a single era. By estimate that takes ten minutes after four days of the reference load, and half a day within a year. Meanwhile nothing is dropped, and each plant whose turn comes begins the same merge.

| option | outcome |
| --- | --- |
| Merge in the background, and put the result into a later era | Not built. The attesters need the same hours, and every plant that drops for that era reads all of it twice. |
| Each era takes each merge one step further | Built. An era's size is bounded at any age, attesting is as it was, and another writer goes on where the last one stopped. |

A merge's whole state is the roots of its unfinished tables. The next step opens the last node of each level again, so the tree stays balanced. The price is about two more directories for each level while it runs.

## Who makes eras

Each plant says how many orders it has had in the last 15 s, in powers of two. The least busy write and attest, and a plant keeps that work until it is two classes busier than another.
The flag `busy` was not used, since it lasts seconds and each change of writer risks a rival era.

An attester's time is spread thinly. These are shares of 2,015 samples, at 400 orders and 20,000 patches a second:

| step | share |
| --- | --- |
| Encoding pages, and decoding them again as a check | 22% |
| Admitting to the scratch store, mostly look-ups of old parents | 19% |
| Taking runs and proofs out of the packs | 15% |
| Signatures | 14% |
| Tables, terms and objects | 14% |
| Hashes and other checks | 10% |

Only the signatures could go whole, by comparing them with the log's. That was not worth a second path, so attesting costs what it did.

## A lost floor file

It has the chains as they stood at the floor, which nothing else at the plant has. To rebuild it takes the archive at a start, and the whole log by way of the shelf. A second file costs one small write for each rise.

## What remains

- A cached lane is loaded again after each rise, and an answer that reads a stretch as it is dropped goes on in a further round trip. A rise comes with each 64 MiB of log, or each thirty-second of a budget under 2 GiB.
- Work lists of parts that never retire still grow without bound. [cold-reads.md](cold-reads.md#pages) has a run that they ended.
