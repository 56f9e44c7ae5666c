# Readers that fail closed

## The problem

The first readers took the fields that they knew, and dropped the rest with at most a warning. Taken through a real plant
and tablet, ordinary files released bad parts: a column `Accept/Reject` that said Reject, limits written as `10.00 ± 0.05`,
a fit of H7 in QIF, a DFQ serial that spread to another piece. The cause was the same each time. What a reader did not know
counted as harmless.

## Options

| option | outcome |
| --- | --- |
| Add each known trap to a list | Not built. The released guard for "tol" and "limit" in a heading was such a list, and `Accept/Reject` went past it. |
| Refuse all that is not read | Not built by itself. A Calypso table has 45 columns, so users would learn to ignore everything. |
| Flag the part for all that is unknown | Not built. History is never edited, so one unknown column would leave a finding on every part for a plant to dispose of. |
| **Sort everything into read, harmless or refused, with refused as the default** | Chosen. The work is in reading enough that ordinary files need no option. |

An unknown column refuses only once it holds something. A flag is used only where the file is understood and says that
something is wrong.

## Where the lists come from

- **QIF.** A script listed the children of each characteristic's definition, nominal, item and measurement from the QIF 3 schema in
  the QIF community's repository: 73 types. Some bear on conformance and cannot be computed from the file, such as a thread or
  a tapering zone. They are a third class, which loads only with the machine's PASS or FAIL.
- **DFQ.** The AQDEF manual was not at hand. The keys and their meanings are from the key table of the open-source aqdef-tools.
  The codes of K2004 and K2008 are not in that table, and are unchecked.
- **CSV.** The Calypso columns are from a published table. No real export of PC-DMIS, MCOSMOS or Net-Inspect was found, so their
  headings are unchecked. A wrong guess there costs a refusal that names the column.
- **Fits.** The tables were compared with the Python package isofits at 1,298 sizes and fits. They differed six times, in three of
  its entries: E7 above 315 mm, K6 at 10 mm and f6 from 120 to 180 mm. In each, its zone has not the width of its grade. The
  comparison also showed that `6 J7` was taken for plain words, with no limits. It is now refused.

The released and the new readers were then run on 150 files, nearly all public QIF samples, as results with and without `--part`
and as plans. All 95 runs that loaded in both gave the same bytes. 18 more are now refused: 15 because the test's `--part` was not the
file's serial, and 3 copies of a sample with two results and no component.

## Decisions that could have gone the other way

**A feature is a sample, and an axis is a characteristic.** A rework is answered by the same characteristic and sample, so either
keeps hole B from answering for hole A. As a sample, a feature still meets a plan's `bore`. But a plan has one pair of limits
for a characteristic, and X and Y have different ones, so an axis goes into the name. The same holds for composite segments.
A plan line is met by one measurement, so a plan that lists two holes under one name is refused.

**`Min` and `Max` beside a value.** They are limits on a hand-made sheet and measured extremes on a machine's. Read wrongly as limits, they
pass every value. With no other limits, they count as limits before the value's column and are refused after it.

**An empty result** is flagged only beside other results of its characteristic. Alone, the plan finds it unmeasured, and a flag
would punish a sheet that is filled in over two operations.

**Free text** cannot be understood, and cannot be refused either: every form has comments. It is searched for English words of trouble,
and for limits. This is the one place that is still a list of known bad things.

## Wrong guesses

- `--ignore serial` was first the way to record under another name. It also matched the column `Serial`, so two parts became one.
  An existing test caught it, and the option is now `--rename`.
- Units in a callout were first any known word after a number. That read `25 g6` as grams.
- Refusing unknown columns made a guard worse. `Tol` had become a known heading, so a `-Tol` that lost its sign was dropped beside
  `+Tol`. Rewriting 11 small files in 414 ways found it, and a row of totals that was read as a characteristic.

## A second look

About 150 new one-row files, most of them of a bad part with a `Pass` beside it, were run through the `convert` example. These had got
through, and are now read or refused:

| the file | what happened |
| --- | --- |
| `9,9 bis 10,1`, `LSL 9.9 USL 10.1`, `Flatness 0.05 over 100 mm` | No known sign of a limit, so the `Pass` decided |
| A flatness, position or runout of -0.3 in a zone of 0.1 | It was under the upper limit |
| `+Tol (µm)` beside a bare nominal and value | The whole row was taken to be in µm, so 10.5 passed 10 ±5 |
| `Bore 10 ±0.05` as the name, or as a QIF description | Names were not read |
| `n.i.O.`, `check failed`, `outside tolerance` in a remark | Not in the list, or excused by `check` |
| `<Value>10<!-- -->.5</Value>` | Read as 10 |

The first mend doubted only one number beside unknown words, and left every requirement with two numbers open. The rule is now the other
way round: numbers are doubted unless they are a plain nominal, a thread, a chamfer or a cited document.

A patch has one gauge, and a QIF measurement may name several. Joining their names would match no recall, and a list of gauges would
change the format. So the value is recorded once for each gauge, as a sample of its own, which laws 2 find unmeasured after a recall.
The price is that a failure is a finding once for each gauge.

A later trial of 54 made-up files found four more kinds. `NOK` passed in a DFQ characteristic's own fields and in other free text. A limit
in the remark K2900 was dropped. Limits in words were not looked at beside wider ones in numbers. And a flatness of -0.3 passed where only its name
said that it was a zone. Refusing every disagreement between words and numbers, as CSV does, was rejected for DFQ: a description such as
`Depth of the 6 H7 bore` names limits of another quantity. So the words count only where they overlap the numbers.

## Text that contradicts a pass

Three kinds still loaded as good: a description of `cracked`, a remark of `actual 2.5`, and the row `No cracks`, 2, `Pass`. Searching descriptions for the remarks' words of trouble would
have flagged `Crack test`, `Burr height` and `Hold-down hole` on every part. So a description is searched only for words that tell of a state, and not in a clause that makes a demand.
A number in a remark counts if a word such as `actual` comes before it, or if it has decimals and is within a factor of two of a limit. The lists were tried only on sentences made up for the tests.

`No cracks`, 1, `Pass` is flagged too, though 1 may mean yes there. It may as well mean one crack.

Rereading the manual found a fourth kind. A time with no offset, which is how DFQ writes every time, was replaced by the time of recording. So an old file brought a recalled gauge's values back
unless `--utc-offset` was given. Such a time is now the latest instant that it can mean in the machine's zone, and never later than the present. That is left out of the file's key, so a file that an
earlier version has loaded is still known. A file's modification time was not used for files with no times, since archives and copies set it at will.

## Cost

Processor time to convert 300,000 rows, in single runs on a busy machine. The released figure is of `record --dry-run`, and the others
are of the `convert` example, which skips the final check of the patches. So the true cost is somewhat higher than it looks.

| rows | released | first version | now |
| --- | --- | --- | --- |
| Values with limits | 1.9 s | 2.6 s | 2.9 s |
| The same, with a requirement in words | 2.4 s | 5.9 s | 4.6 s, with each callout parsed once |
| Verdicts only | 0.9 s | 7.0 s | 1.9 s, with a quick test before a row is tried as a header |

It is linear in the file and off the path of shift change, so it was left there.
