# The rows that still count twice

**Problem.** Five known bugs saved one row twice. A plant now holds a part that rests on the spare copy of a struck value, so what is left is a wrong count, and a second finding to dispose of.

## A time in the sheet's head

Such a load has no row marks. Its call was named by its instants, so tablets in two zones saved no copies.

| option | verdict |
| --- | --- |
| Give its rows row marks | A patch with a row mark is a copy by no other test. It would never meet an earlier release's load, in any zone. |
| Name the call by its local times, at once | While a fleet rolls, an old and a new tablet in one zone would count every such sheet twice. |
| The same, once the fleet is finalised | Built first, and a mistake. Outside UTC a sheet counted twice across the finalising, and between an old and a new tablet. We thought that this case would die out, but tablets lag by months. A local time could also meet another sheet's instant. |
| Keep the name, state a local name beside it, and write that run in schema 6 | Nearly every measuring machine's report has its time in its head, so old tablets would lose nearly every list. |
| The same in schema 5, joined under laws 5 | `cb3e7c20` would read one frontier differently under the same number of the laws. |
| **The same in schema 5, joined under laws 6** | Chosen. Loads in one zone are one call in every release. Links between copies have [chained before](rows-read-in-two-ways.md), so each call has only its least local name. |

A receipt is judged again by the laws of its run's schema, and plain orders stay in schema 5. So an order that reads a lane with a sheet of two zones is written in schema 6.
Only those rare lanes are lost to old tablets. No unfinalised fleet writes the mark, so finalising changes no status, and the catalogue need not be made again.

A tester then recalled the gauge since a time between the two zones' instants. Copies go by their earliest date, so the recall spared the value and the part was released.
Timed rows had a longer span for this, from their zone marks, and sheets have none. Their span now grows by the distance between the copies' dates. The two verifiers had also
differed there, since the Rust pooled only copies that saw different orders.

We first called the sheet's duplicate a limit, since the plant gets the same bytes from two sheets that differ in a report's number. A second model disagreed. The second tablet has the file, and could
state its earlier name too, so the bytes are the same only because we leave that out. So it was a bug, and its fix is the law that joins calls by two names. Naming by local times only
those sheets that are dated after the finalising would narrow it with no law, but a decree has no time.

## The limits

In each, the tablet that loads the row lacks the first copy, and the plant later holds the same bytes in both histories.

| limit | the row must count once | the row must count twice | why no refusal |
| --- | --- | --- | --- |
| An untimed row that only a carrier has, after a wipe | The grown log's first row is the one that the carrier has. | The log was begun anew, and a retest gave the same value. | It would last until every tablet has synced since the wipe, which is never if one is lost. |
| A wipe under an earlier release | The tablet loaded the untimed row, and was wiped. That release left no sign. | The tablet was never wiped, and another had loaded an equal test. | It would stop every upgraded tablet that is offline. |
| An earlier release's zone | It read `08:00` at +01:00, and stated no offset. This release reads the same file at +09:00. | Two machines in those zones each wrote that value at their own `08:00`. Only a stated offset lets the laws choose to join such rows. | The second tablet has no sign of the first load. |
| A gauge's code, or a zone in a heading | One file was read in two ways. | Two files differed in just that gauge or that instant. No entry has its file's bytes. | The same |

With a time of day on the row, or with the same text, a carrier's copy counts once.

## Unlisted words

`thread torn` may be a shop's name for a feature, or a report of a defect, and the file is the same. A refusal of each unknown word would refuse most descriptions.
A plan can demand its `description`, which then rejects any other text.
