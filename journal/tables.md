# Tables for analysis

**Problem.** Engineers want every measurement in DuckDB or a spreadsheet. Reading part by part is slow, and an export of raw entries leaves the reader to work out which values count.

| choice | why |
| --- | --- |
| Rows come from the laws' own examiner | A second copy of "does this value count" would drift. A property test compares rows with readings. |
| Parts are walked by name at one bookmark | That is how listings already name a frontier and reach archived parts. No index is added, so writing costs no more. |
| The client pulls | Up to 16 threads each take one step. A slow client holds a few pieces, and no thread. |
| Each thread encodes whole groups of rows | Only appending them to the file takes turns. |
| Values are text, with a double beside them | Parquet's decimals have one scale for a column, and values have their own. |
| `--open` skips parts by their status | A part with no open finding is never replayed. |

## Figures

`experiments/tables/run` makes a plant with 10 million measurements, each with the limits, source and four fields of an inspection file. One in a hundred fails, so most parts have an open finding.
These are seconds on **two cores** of a quiet machine, with the least and the most of two runs before and three after. A third run before was cut off.

| | at `ad7afc41` | at `7afeb500` | its CPU |
| --- | --- | --- | --- |
| Open findings | 5.2, 5.3 | 5.8, 6.2 | 9.5, 10.2 |
| The same at a named frontier | 8.9, 9.2 | 6.1, 6.7 | 9.2, 10.3 |
| All measurements as Parquet, by command | 27.4, 30.2 | 26.3, 27.7 | 48, 50 |
| The same by Python | 27.1, 29.7 | 28.2, 33.6 | 50, 60 |
| All measurements as CSV, which is 4.4 GB | 25.8, 26.6 | 23.1, 26.3 | 40, 46 |
| The same by curl | 28.5, 31.3 | 23.3, 26.1 | 40, 45 |
| A dry run of a gauge's recall | 14.4, 15.1 | 14.8, 17.5 | 15, 18 |

**On two cores such rows miss both aims**, which are 2 s and a million rows a second. By the CPU times, each takes about six cores. The runs on eight cores were cut off, so that is not measured.
The reference shift's plain rows cost half as much: an earlier build took 2.6 s and 10.6 s on four contended cores.

| change | what it gained |
| --- | --- |
| A lane that has not changed since a named frontier is read as the latest | 16.6 s of CPU became 9.3. |
| CSV copies a cell from the one above, and needs no record | About 10% |
| A table runs at full priority until the plant commits something | Not measured by itself. Beside other programs, eight nice threads had got one core between them. |
| A recall is tried on half of the threads | Nothing on two cores. On 18 busy ones, 2.1 and 2.6 s became 0.7 and 1.0. |
| After the table above: fields that rows share are judged and kept once, and up to 16 threads are used | A profile gave those fields 13% of the work. Two noisy pairs of runs did not show that gain. |

The profile is flat. For open findings, hashing takes a fifth and expanding frames a seventh. A clear margin on two cores would need findings to be kept in the catalogue, which was not tried.

Another plant had 100,000 parts, and was not held to four cores. All findings took 1.2 s and one characteristic 1.5 s. Once it had dropped its history to archives in folders, they took 6.5 and 11.8 s, with the same bytes.

## Open

- Memory does not grow with the number of parts, but it does with the largest: one part of a million values took 250 MB more, and 5.3 s.
- With 16 threads, a plant took up to 680 MiB for all measurements, and with 8 up to 425.
- The simulator does not check tables.
