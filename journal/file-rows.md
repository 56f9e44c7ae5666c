# Rows from files: each piece is checked once

**Problem.** A plant took 425 ns to import a value of a CSV log, and 137 for a reference value. The target was 300, and the goal 200.
Only [plain rows](without-avx-512.md) had a quick writer and skipped the scan. A row with limits, a source or fields was written cell by cell, and then every byte was parsed.

## How the figures were taken

These four entries share a machine: this one, [two values on each part](two-values-a-part.md), [short lanes](short-lanes.md) and [loading a CSV](loading-a-csv.md). It was an Ice Lake with AVX-512 and three runnable threads for each core.
**The same run varied by up to a factor of two,** so the figures are processor time, and programs ran in turn. *Before* and *after* were built without optimisation across crates, and `cb3e7c20` with it.
No figure here comes from a quiet machine or from a true release of the new code.

## Options

| option | for | against |
| --- | --- | --- |
| A second special writer, for the rows that today's readers make | Small | Each new kind of file falls off it. |
| A new encoding whose hashes cover columns | No row need be written at all | Old tablets send today's packs for months, and a run's id is the hash of its bytes. |
| **A table of what each piece does to a measurement** | Every shape, and no new format | A second statement of the grammar, which tests must hold to the first |

`Progress` says how far a row has come in the grammar of a measurement, down to the bytes that a text still lacks and the last field's name. Each piece is looked at once for each progress that it follows.
After that a row costs a look-up for each piece that varies, and a comparison for each number that has a limit. The checker never refuses: a frame that does not pass is scanned, as before.
The plain rows' own check is gone.

## Each change

Shares are from profiles of `shift_cost`. The changes were not each timed alone.

| change | what it removes |
| --- | --- |
| The checker | The scan of a file's rows. The checker takes 6% of what is left. |
| Rows are written in batches, slot by slot, and what neighbouring slots share is copied as one | A branch on each cell's kind. Writing takes 13% and copying out 12%. |
| Digits and clocks are written eight bytes at once | A division for each digit |
| Frames are grouped up to 640 KiB | A frame has few runs of file rows, so most of the 16 hashing lanes stood empty. |

| | `cb3e7c20` | before | after |
| --- | --- | --- | --- |
| Verifying a shift of file rows, ms | | 22 to 28 | 9.4 to 14.6 |
| Verifying a reference shift, ms | | 3.2 to 3.3 | 2.8 to 3.3 |
| One run of file rows with its proof, µs | | 247 to 273 | 134 to 196 |
| A log's value at a plant that gets it from another, ns | 479 to 542 | 475 to 875 | 276 to 411 |
| The same at the plant that the tablet visits, ns | 475 to 605 | 511 to 597 | 350 to 503 |
| A reference value at a plant that gets it from another, ns | 138 to 205 | 215 to 399 | 142 to 209 |
| `plant_import tablets 2`, seconds of the plant's processor | 0.38 to 0.42 | 0.41 to 0.43 | 0.31 to 0.42 |

A plant that gets a log from another, as 39 of 40 do, met the target in two runs of three. The plant that is visited did not, and both miss the goal. The reference shape has gained little or nothing, and `benchmark/run` was not run again.

*Wrong guess: one writer for all rows.* With the next guess, passes over the columns made a reference shift a fifth slower. Its rows are so short that copying them out costs too much. Rows with only a time and a value for numbers are still written whole.

*Wrong guess: larger groups are always better.* A least size of 96 KiB gave groups of 20 reference runs, so four of them missed the 16 lanes.

## Tests

Seeded tests change, add and cut every byte of every piece of five rows, and try each edge of each number. Each row that passes must pass the decoder with the same schema, and the writer must give the bytes that `spec/stencils.md` spells out.
The fuzz targets `seal` and `stencil` now compare each run's summary with the scan's.

## Folding and serving

Three plants took 100 shifts of file rows and 2,000 orders a second. Sifting fields was 3% of the threads that fold for orders, and loading runs 7%. In serving lists, taking a run out of its frame was 30%, of which up to half hashes one long run alone.
Both gain from the writer, and we changed nothing else there. The catalogue spent 54% on noting terms, and now skips the fields that a row shares with the one before.

## Roofline

A file's row has 207 to 240 bytes, and SHA-256 in 16 lanes takes 0.83 cycles a byte. That is 70 to 85 ns, against 13 to 15 for a reference row, and it is 39% of verifying now.
The rest of verifying could lose its copy from the rooms, which is 12%. Under about 150 ns a value, ids would have to cover something shorter than the rows.
