# Options that do nothing, plans' heats, and dates with two readings

**Problem.** Models that tested `cb3e7c20` released parts during their recalls in five ways. `plan` dropped a heat. A DFQ file passed over `--column heat=K0006`.
`26.12.15` was read as 2015, Manila's `PST` as California's, and a zone file named `UTC` was not read at all.

## An option that does nothing

| option | verdict |
| --- | --- |
| Read the file again without each option, and refuse if nothing differs | Not built. It reads 64 MiB once more for each option. And a shop's standing `--ignore` or `--decimal` would refuse each file that happens to raise no doubt. |
| Note which options the reader has looked at | Not built. A reader looks at `--blank-gauge` only at an empty gauge, so the same standing options fail. |
| **One table of the formats that follow each option** | Chosen. The table takes `Options` apart, so a new option does not compile without a row. |

An option that names something in the file must also find it: `--column` its heading, and `--missing-serial` a component with none.
The table at once refused 14 of the loader's own tests, which gave an offset with JSON Lines. Users' scripts may do the same, so the changelog says it.

## A plan's fields

A plan now takes its fields from the code that results use. A row's cells go on its line, and the rest on the `revise` step, so one plan with a label keeps one id for all heats.
A step has one text for each name, and `H-8, H-9` gives three. A plan has no notes, so its step is repeated. Putting the spare names on unrelated lines would have said something false.

The first design gave every heat in the file to every part. But a file of results may serve as the plan for other pieces, and their recall would then have held good parts.
So a heat beside a serial goes only to that piece, and for any other part the file is refused until `--field` or `--ignore` settles it.

## Dates

| option for `26.12.15` | verdict |
| --- | --- |
| Take the reading that is nearest to today | An old sheet would pass for new, and outlive its gauge's recall. |
| Drop a reading that lies in the future | At a tablet whose clock is a day slow, `11.01.27` would silently become 2011. |
| **Refuse until `--date-order`, a heading or another date says which** | Chosen. It costs each shop that writes `14.03.26` or `14-Mar-26` one standing option. |

| option for `PST` | verdict |
| --- | --- |
| Go by the machine's own zone | A file from California at a tablet in Manila would be misread, where it had been right. |
| Let `--utc-offset +08:00` stand for any name | A standing `+01:00` would put a summer's `CEST` an hour out, and one log can have two names. |
| **`--utc-offset PST=+08:00`** | Chosen. Seven names left the built-in list, and `CST`, `IST` and `BST` can now be loaded. The API and the bindings need no new field. |

The machine's zone is now read from its file's content, as the C library does. jiff goes by the file's name.

A time that is in doubt keeps its text in a refused file's results. So a file that an earlier release loaded gets no flags from its new refusal.
With the earlier reading as its option, its rows are the recorded ones. With the other, it needs `--replace`.

**Checked by** both releases on 278 resaved forms of eight sample files. All 225 files of results gave the same output, and none of the 53 plans was newly refused. 28 plans gained their heat.
None of those forms has a year of two digits.
