# Reading inspection files

A misread limit is worse than a refused file: history is never edited, and a wrong pass ships a bad part. So the
rule throughout is to read what has one meaning, and otherwise to stop at the line and name the option that settles it.

## What a QIF tolerance means

The schema says what a tolerance is, but not what a geometric `Value` is. The check was to compute limits for every
results file among the QIF community's public samples, and compare our arithmetic with each machine's own verdict.
That is 25 files and 1,053 measurements with a value and a verdict. Many are one data set saved in several forms.
They disagree 21 times:

- 17 are a second measurement of `0` that carries the FAIL of the real one before it.
- 4 are copies of one point, which the machine passes at -0.500113 against ±0.5. Limits are inclusive and exact, so
  it is a finding here. Both the pass and the limits are recorded.

The zeros are a trap of their own, since a reading shows the last value of a characteristic: each such point would
have read 0. Dropping them would discard data and 17 FAILs on a guess. They are kept as sample 2, and recorded first.

No sample reports a bonus, or passes on one. The rules for material conditions rest on the schema alone. A
measurement that passed on an unstated bonus keeps no upper limit, since the machine knew the size and we do not. A
plan keeps the limit without bonus, since with none any typed value would pass. Line and surface profiles have no
measured samples either: their value is taken as a zone's width, and a negative one fails.

## Loading a file twice

The node keeps an idempotency key and refuses its reuse for another body. But `source` names the file, so a renamed
file has another body.

| key over | why not |
| --- | --- |
| the body | A renamed file is recorded twice. |
| the bytes, with a hash for a name in `source` | An auditor cannot tell which file a value came from. |
| the bytes alone | Loading one serial-less file for a second part, or with a corrected column map, is refused. |
| the patches alone | Two reports that differ only in a title or an id count as one, and an inspection is lost. |
| **the bytes, and the patches without the file's name** | Chosen. A reused key can then mean only a renamed file, which the command reports as already recorded. |

It errs towards recording twice: a file saved again with other line ends is a new file. A repeated measurement
costs a duplicate finding at worst, while a dropped one could hide a failure.

## CSV

The sign of `-Tol` has two conventions, and `+0.2` with `0.1` is sensible in both (a press fit, or 0.1 below
nominal). One row with a negative number, or with a positive one that would leave no zone, settles the file.
Decimal marks are settled the same way, from the cells that are not in doubt.

The rule in this paragraph was later [turned round](readers-fail-closed.md). An unknown column is only a warning, unless it has "tol" or "limit" in its heading and limits are missing. That
guard proved itself when the files were rewritten as people and spreadsheets save them (166 variants of 5 files): one
variant's `-Tol` lost its sign, and it was refused instead of loading with no lower limits. 140 gave the
expected patches and 16 were refused with a cause. Six had a value spoiled on purpose, and gave a flag or, for an empty
cell, a verdict alone. Full-width digits give a flag, and 3 variants respell the unit, which is kept as typed.

## Q-DAS

The full manual was not to hand. The reader rests on a published list of K-fields, and on the behaviour of two open
parsers. The list does not give the codes of `K2120`, which marks a natural boundary, and one real file has type 0 beside
a real limit. So it is not read, and every stated limit counts: that can raise a false finding, but cannot hide one.

The public three-part file has part numbers and no serials. Refusing it would leave no way to load it, since one
`--part` would merge three parts. Hence the fall back to the part number, and patterns in `--part`.

DFQ times have no zone, and a reader with no clock cannot know it. Calling them UTC would put a false time in an
audit trail, and dropping them would lose the only record of when, so they stay in `source` as written.

## Form 3

It is built from a reading and a trail as JSON, so the command needs no call of its own. A trail does not say which
measurements still count, and working that out here would be a second copy of the laws. So repeats are shown as the
reading's least and greatest value, not one by one.

## Wrong guesses

Form 3 first took every receipt with outcomes as accepted. A rejected order keeps the outcomes of its earlier steps,
so a refused `use-as-is` would have been printed as a disposition.

The first version counted XML nesting itself. A test with 200,000 levels showed that `roxmltree` 0.21.4 already
parses without recursion and stops at 65,535, so the check was removed.
