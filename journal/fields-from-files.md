# Which texts of a file become fields

The readers dropped lots, heats, orders, operations, part numbers and revisions. So a bore from operation 20 met a plan for operation 60, and nobody could ask which parts had a heat.

## What is kept

One name serves all formats, since a plan from CSV must judge results from QIF. A text with no such name goes under its own heading.

| choice | why |
| --- | --- |
| Marks of a piece, details, descriptions, titles, and a few labels such as Customer | They say what the value is of. A name that reports a defect in unlisted words is then at least in the history. |
| Not report numbers, signatures, row numbers or statistics | They are about the report, and would make equal rows differ. |
| A column keeps its field whatever its role | The refusal for two operations of one characteristic advises `--column feature=Operation`. Had that dropped the field, the advice would have released the part. |
| A label below the last row holds for all rows | Forms have footers. The same label between tables too is refused, since it may be for either side. |
| A part's lot or revision holds in its later rows | It may not differ within a part anyway, and a merged cell gives it once. |
| An empty operation below a filled one is refused | It may differ from row to row, so to carry it down would be a guess. At first it stated none, which [released parts](independent-check-of-files.md). |
| A drawing's revision is the revision, if there is no other | Plans are often named for it. A wrong guess here stops a release and says why, which is the safe side. |
| No `Version` or `Revision` of QIF | Those are of a document, a model or a process. |
| `plan` refuses a file whose revision is not `--revision` | Either of the two could be the mistake. |
| `plan --rename` demands no part number | The plan is then borrowed from another design, whose number the results will not have. |

## What it costs

40,000 measurements of 200 parts, as the plant's log holds them:

| columns | bytes a patch |
| --- | --- |
| No field | 3.8 |
| Work order, operation, lot, heat and machine | 5.3 |
| Those, and a description for each of 200 characteristics | 5.5 |

Processor time to convert 200,000 values, in release builds on a busy machine, three runs each. The new figures also have the gain from deleting the readers' second, keyed copy of each row.

| | before | after |
| --- | --- | --- |
| CSV with those six columns | 10.1, 10.3, 11.5 s | 9.8, 10.0, 10.6 s |
| DFQ | 1.8, 2.0, 2.2 s | 2.8, 2.8, 3.3 s |

DFQ looks up each K-field of the part and the characteristic again for each value. To do that once is the next step, if it ever matters.

## Wrong turns

- A heading that is only a sign, such as `✗`, has an empty name, and the empty name matched the list of operations. A title that tells of a failure became a harmless label. An older test caught it.
- The limit of 64 MiB of patches would have refused large files that loaded before, since each patch repeats its fields. Fields have room of their own, up to what a call may hold.

## Form 3

The form worked out from the trail which values count, with its own copy of the rules on extremes, further gauges and voids. Laws 4 would have needed three more rules there.
An export has all that the laws need, but it seals a tablet's journal and fails where a proof is lost. So `/v1/values` gives the laws' own answer, and the copy is deleted.
