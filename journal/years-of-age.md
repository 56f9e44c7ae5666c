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

## Measurements

These are single runs at `e2fdefcc`, side by side on a quiet 32-core machine. Four plants have two cores each, and take the whole reference fleet's peak: 4,000 orders and 250,000 patches a second.

```sh
twinlaw fleet --plant-cores 2 --sites 2 --thorough-plants 0 --order-rate 4000 --tablets 100 --duration-s 20 --gap-s 5 --shifts 10 --new-parts --disk-budget 48MiB
```

| | 48 MiB | 8 GiB, so nothing is dropped | no archive, one shift change |
| --- | --- | --- | --- |
| Log written; eras | 316 MiB; 152 | 309 MiB; 22 | |
| Disk at the end of a tenth | 39 to 42 MiB | Up to 392 MiB | |
| Catch-up, p99: whole run; second and last tenth | 606 ms; 279 and 336 ms | 90 ms; 80 and 84 ms | 156 ms |
| Receipts, likewise | 135 ms; 82 and 113 ms | 36 ms; 37 and 35 ms | 32 ms |
| Memory in the second and last tenth | 833 and 806 MiB | 734 MiB and 1.02 GiB | 279 MiB at its peak |
| Cores at the three busiest plants; at the fourth | 1.6; 1.2 | 1.2; 0.9 | 0.95, with no gaps |
| A wiped plant is ready; a killed one has recovered | 0.54 s; 0.15 s | 2.75 s; 0.27 s | |

So eras of the full size cost receipts about 4 ms. At 48 MiB a plant took eight times its budget, counting the index, with flat memory. Its times show no trend, but a tenth's receipts range from 70 to 303 ms,
and the last tenth's are 1.4 times the second's. At that budget the floor rises every second, and the log holds less than one shift change. Ten times 4 GiB takes over seven hours at this rate, and has not been run.

An earlier try gave no figure, since it was stopped while it read every part back. A long run now checks a sample.

## What remains

[ten-budgets.md](ten-budgets.md) has later changes and longer runs.

- With an archive, a plant's caches are bounded at about 2 GiB together, and an era's writer needs up to 400 MiB more. No run has shown where memory levels off at 8 GiB.
- A cached lane is loaded again after each rise, and an answer that reads a stretch as it is dropped goes on in a further round trip. A rise comes with each 64 MiB of log, or each thirty-second of a budget under 2 GiB.
- Just before `1ff5ee14`, seed 400,711 of the theme `eras` failed a sync in a healthy fleet. Its answer found a block cold that had not been fetched ahead, more often than a tablet asks again. Which block is not known.
- Work lists of parts that never retire still grow without bound. [cold-reads.md](cold-reads.md#pages) has a run that they ended.
