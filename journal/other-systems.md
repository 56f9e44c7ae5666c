# A fair race against Loro, Yrs and SQLite

## The problem

The README gave a ratio against other systems, and a reader could not repeat it. Their harness was outside the project. It also gave them a million patches from its own generator, while
twinlaw imported ten million from another. [benchmark/](../benchmark/README.md) now does both in one command.

## Which variants are kept

The first harness tried 24 variants of six systems, with 20 shifts each (four for three of the slowest), on a shared 32-core AMD EPYC. These were each system's best, in thousands of patches a second.
A pair is a first pass and a repeat.

| system | best variant | rate |
| --- | --- | --- |
| Yrs 0.28.2 | One document; a document for each part | 2,660 and 702; 2,029 and 2,223 |
| Loro 1.17.1 | A snapshot for each part; updates for each part | 2,641 and 2,175; 1,837 and 1,438 |
| SQLite 3.55.0 | A clustered table | 2,524 and 1,504 |
| Automerge 0.12.0 | A document for each part | 666 and 727 |
| git 2.47.3 | A commit for each patch, in its message | 144 |
| Hypercore 11.39.5 | A core for each tablet | 6.7 |

The last three cannot set the ratio, and would have added to the build and needed Node.js, so they are left out.

## What changed in the method

- **The same measurements, and as many.** `plant_import --csv` writes twinlaw's shifts to a file, and the others are fed from that. Linking the generator in would have tied the benchmark's
  lock file to the product's.
- **One sync for each shift, beside the import.** The first harness synced a log and then an index, and waited for both. Twinlaw does neither, so the others no longer do.
- **Every part is read back at the plant.** It had been the first and the last of each shift. This takes most of a round's time.

## A wrong result on the way

The first run gave Yrs with one document 0.37 million a second, a sixth of its earlier best. I suspected the new layout of its maps. But four imports of a million patches in a row took 1.11, 1.52,
0.84 and 0.58 s, and the first harness showed the same on that core, with 0.43, 1.56 and 1.41 million a second. That variant touches 500 MiB of new memory for each million, and the likely cause is that this virtual machine is slow to give out memory
that nothing has used lately. It would also explain the 702 above. So each of the others now imports twice in a row, and the faster time counts. Twinlaw gets no such second try.

## What it gave

Each row is the median of its rounds, in millions of patches a second. The first two are from a shared machine, and the last from a quiet one.

| commit | load average | rounds | twinlaw | Loro's snapshots | ratio |
| --- | --- | --- | --- | --- | --- |
| `c492c9d` | 75 | 5 | 4.21 | 2.50 | 1.68 |
| `6f8fe24`, with [cheaper imports](cheaper-imports.md) | 25 to 50 | 7 | 6.98 | 3.36 | 2.08 |
| `34ff9bd` | quiet | 6 | 5.98 | 2.81 | 2.13 |

The old README's figures made a ratio of 2.5. Loro was timed at 2.42 for those, and is faster under this method. I did not measure how much of that each of its advantages gives. Its snapshots are the
hardest to beat because it leaves them undecoded: the first harness measured it at about half that rate once it had read its values and its history.
