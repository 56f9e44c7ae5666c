# Tables for analysis

**Problem.** Engineers want every measurement in DuckDB or a spreadsheet. Reading part by part is slow, and an export of raw entries leaves the reader to work out which values count.

| choice | why |
| --- | --- |
| Rows come from the laws' own examiner | A second copy of "does this value count" would drift. A property test compares rows with readings. |
| Parts are walked by name at one bookmark | That is how listings already name a frontier and reach archived parts. No index is added, so writing costs no more. |
| The client pulls | Up to eight threads of low priority each take one step. A slow client holds a few pieces, and no thread. |
| Each thread encodes whole groups of rows | Only appending them to the file takes turns. |
| Values are text, with a double beside them | Parquet's decimals have one scale for a column, and values have their own. |
| `--open` skips parts by their status | A part with no open finding is never replayed. |

## Figures

These are single runs of a release build by `experiments/tables/measure.py`, on four cores that other work contended for. **So the CPU times mean more than the waits.** The plant has 10 million entries from the shifts of 200 tablets.

| table | wait, s | plant's CPU, s | the same in the first build |
| --- | --- | --- | --- |
| Open findings | 2.6 and 2.9 | 4.2 and 4.6 | 5.3 to 8.7, and 5.1 to 5.7 |
| Dispositions | 1.4 | | |
| All measurements as Parquet, by command | 10.6 | 22 | 38.9 and 39 |
| The same by curl, and by Python | 9.7 and 8.2 | | |
| All measurements as CSV | 11.1 | 26 | 29.6 and 34 |
| One characteristic | 4.7 | 9.7 | |
| One part | 0.02 | | |

The aim of a million rows a second is about met. **The aim of 2 s for open findings is not shown.** The plant took 117 to 284 MiB. The gain over the first build came from writing decimals in 64 bits, looking up each writer's name once,
and hashing nothing twice.

Another plant had 100,000 parts, and was not held to four cores. All findings took 1.2 s and one characteristic 1.5 s. Once it had dropped its history to archives in folders, they took 6.5 and 11.8 s, with the same bytes.

## Open

- Memory does not grow with the number of parts, but it does with the largest: one part of a million values took 250 MB more, and 5.3 s.
- The simulator does not check tables.
