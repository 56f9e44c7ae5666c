# An independent check of loading files

A model that wrote none of the loader or the readers checked them against their rules, so all judgements here are model-labelled.

## What was tried

A plant and two tablets ran as real processes.

- Eleven stories of retests, corrections, emptied rows and second tablets, each with and without times, in long and wide CSV, a first article form, DFQ, QIF and JSON Lines.
- Restarts, backups and restores in each format, and files that each of the three releases had loaded. Some loads went through the API with the Python client.
- 59 headings for an operation, a revision or a part number, each in five places. 25 texts that may tell of a defect.
- 28 loads of 20,000 rows during which the command was killed or suspended, or the tablet killed. Each was saved whole or not at all, and held up no other load.

## What was found and fixed

| how it showed | cause | fix |
| --- | --- | --- |
| After an upgrade, `--only-new` revived a withdrawn value and made an escape. | 0.1.0 dated a local time at the load, and 0.2.0-dev some DFQ times at the end of the day. The case for earlier releases had no timed file. | Such a row is known by the text of its time. A withdrawn one is known by its value, unless it now fails. |
| `--replace` left a DFQ value that the file now marks as empty, and its part was released. | Attribute 255 gave no empty row. | It does, where its piece is known. |
| A value from operation 20 met a plan for 60. | It stood under a merged cell, an empty label, a title `Operation 20`, or a K2311 beside a K1086. A plan's merged cell demanded nothing. | The title is read. The rest are refused, and `--blank-field` settles an empty cell. |
| A value of `Part: PN-2` met a plan for `PN-1`. | Only the column was the part number. | The label is too, if it holds a code. |
| The serial `S1/S2` became one part under `--part S1/S2`. | A typed name was exempt. A script may take that name from the file's. | It is checked. |
| Any text passed in K2600 to K2746. | They were harmless with no specification. | In 312 public files they hold only numbers, so only a number is harmless. The same 223 files load. |
| Four of the six QIF files of usnistgov/smstestbed had no way out. | A component has no serial. | `--missing-serial` |

Those four still need the option. To load them without it, the reader would have to make up a name, and in one the nameless piece fails.
A made-up name for passing pieces alone was also turned down, since the real piece's plan may fail a value that the file passes.

## Choices that stay

- A serial that gets only a note is not in doubt. A note decides nothing, and makes no part known.
- Empty cells after the last reading raise no flag, since forms have more columns than most rows need. A reworked third reading is not answered by a row of two.
- `--replace` with no earlier load saves the file and warns. A job's start, JSON Lines with no `at`, and undated answers to a rework gave no wrong reading.

## What is left

- Two tablets that loaded different versions of a timed log while apart counted its old rows twice. [Row marks](bugs/timed-log-counted-twice.md) have mended that since.
- `Operation Name` or K2311 with a text such as `Turning` states that operation, and so does not meet a plan for `60`. `record` says so.
- A revision `-`, DFQ's 0, and an `Index`, `Version` or `Item` state nothing that a plan demands.

## Rewritten tests

Each of the 86 deleted scripts of `cases/clients` was read beside the tests in `runtime/tests/replica/loading` and `files/tests`. So were the changed tests of the readers,
the commands and the pages. The tests of the deleted loader were compared by name. The replacements demand their outcomes, but for these, which were mended:

- Nothing tested the line numbers and refusals of JSON Lines, local times of an old file, `after-rework` in a file, a unit's spelling in a log, a second load with `--blank-gauge`, or Form 3's "NOT MEASURED in full".
- The test of a QIF inspection that was not measured would have passed on any refusal.
