# One record for each place

A place's own certificates say through which era it is whole. `Archive::survey` reads them in each round, and the status, the copies, a start,
`verify` and `mend` all go by that record. Nothing is remembered of a place but that it once had an id, since a place can go back.

| question | chosen | also weighed |
| --- | --- | --- |
| How is a rival line found? | Numbered files in `lines/`, one for each line. A survey is six small reads. | Listing names at each survey would be 3 million listings a day for 40 plants, and some keys have no right to list. |
| How is it merged? | As an import of each era's packs, checked as a peer's are. | A leap carries only the lines of its own floor, and is a restart. |
| When? | Once its signers lack it, or no longer count. | Merging always would carry all history across a split, into a log that cannot be dropped. |
| Does a plain restart wait for a failed place? | No, since recent parts need no archive. | A snapshot of a whole machine looks the same. So a lone plant that is put back in that way beside dead archives is ready too early. |
| Does a rebuild wait for one bare folder? | Only its releases do. | A share that lacks nothing and one with the only copy of a hold look the same, and a full wait would refuse holds too. |

**A wrong guess.** At first a running plant heeded each new certificate. In the seconds before a split was noticed, one side took the other's era
as its base, and made no era until the split healed. It now waits a turn for an era that it lacks.

**A race in `verify`.** A plant may stop between two places. So it writes an era's own certificate in every place before it writes any `eras/latest`,
and `verify` holds a place only to the eras that some `eras/latest` names.

**The simulator's operator** runs `archive accept` when a plant advises that, no plant is ready, and no place has an object. Without that, a fleet that lost every disk in its first
second waits for its shares, as it should.
