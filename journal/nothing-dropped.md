# Nothing is both understood and dropped

The readers had been mended one spelling at a time, and a model then found ten more misreads in an hour. Options with no figures were set aside by reasoning.

| question | chosen | set aside |
| --- | --- | --- |
| Which words may stand beside a limit? | Those on a list. The refusal names any other, and the limits that `--ignore` with that word would give. | A list of negations is never whole. To trust any word beside `±` would misread `avoid 120 ±5 Hz`. |
| Where does a second heat go? | Into a note of its own, since a recall goes by any patch | No recall seeks `heat_2`. To refuse each list would refuse lots such as `2026/14`. |
| Is a batch a lot? | It is always `batch`, and also `lot` if the file has no lots. Row marks leave out that echo. | As `batch` alone, a recall of the `lot` would hold the older parts and miss the new. |
| Where does a time's span go? | Into a mark in the run's `seen`, as a length | An instant would start a run for each row. The behind mark would let no bare date be spared, however old. |
| What makes copies across zones? | Nothing yet, so such a row counts twice | The text of the time, beside the rule by `at`, [merged different rows](bugs/two-zones-merged-different-rows.md). New marks would make each file count twice that two releases load. |

## New refusals

Each file was converted by f2223b22 and by the new readers, with the same options.

| files | loaded before | of those, now refused |
| --- | --- | --- |
| 7 public samples and 37 inputs of earlier cases | 35 | 0. Their patches differ only by `until`. |
| 354 conversions of 8 files, as spreadsheets and people would save or type them | 285 | 2, with a NUL or the word `more` after `25.0 MAX` |
| 69 earlier cases that load files, and the tests of the readers | | 0 |
| 60 requirements that a model wrote after the list of words | 57 | 18 at first, and 0 once the list had grown |
| 40 more, written when it grew | 38 | 6, whose words were then added |

A later count, against b026280d, gave the same: none of 35 samples and inputs, and those 2 of 336 conversions.
At f157af25, 157 conversions of two CSV files, a DFQ and a QIF gave 29 refusals, as many for each file as b026280d gave.

The table's last two rows are the real cost. The first guess was that a few hundred words would do. A shop will still meet nouns that are not listed, and must give them to `--ignore`.

## Wrong guesses

- Any name could state an operation or a revision. That took a material's revision for the part's, and stopped good parts. A name now gives only a revision that it calls a drawing's or a part's.
- Any unit in brackets counted, so `Hole(s)` was in seconds. Any lone letter was a datum, so `5-6 A` lost its unit.
