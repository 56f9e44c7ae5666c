# Searching the archives after a loss

## The problem

Only a rebuilt plant [searched for eras with no certificate](accounting-for-an-archive.md). A simulated fleet of seven split into four and three. The three held parts, made
eras and were lost, and so was their file in `lines/`. The four retired them, and never read those holds. They could have released the parts, and `revoke` would have voided the work.

An era that was never attested looks the same, and so does a side that comes back with empty disks.

## The rule

A plant owes a search for each *loss* since its last one. A loss is a plant's departure, or its new disk. The list of plants already has both, is saved, and reaches
every plant. So a plant keeps one note with the losses that it has searched for, and the debt is the difference. No message and no list has changed, so `cb3e7c20` can run beside it.

| option | verdict |
| --- | --- |
| The plant that runs `retire` searches, and the command waits. | The other plants would release meanwhile, and a revocation or a wiped disk has no such command. |
| Save a flag "must search" when a retirement is heard. | A crash between saving the list and saving the flag loses the debt. A note of what is done can only be late, which costs one more search. |
| One plant searches, and tells the others. | It needs a message with that plant's tips, and a rule for when that plant dies. It would save 39 of 40 searches, so it is the next step if searches stay dear. |
| Each loss stops readings until the search ends. | One retirement would stop the whole fleet for a quarter of an hour for each year of archive, and for good while an archive is down. |
| Search only once three plants have left. | Each third ordinary retirement would stop the fleet, and one plant's unattested era would be missed. |
| Each departure begins a search. Readings stop only after force, or while three departures are unsearched. | Chosen |

The line is drawn at three because a plant writes an era only while it hears enough plants to attest that. One or two plants that are cut off stop within seconds, and
a release was never promised to meet a hold that no majority had. Force is the exception, since the other side can use force too, and a fleet of one attests alone.
`revoke` voids for good, so it waits for every search.

A lost disk stops no plant from counting, and the plant fetches its ticks from its keepers. So only three lost disks begin a search, and that stops no reading.

A plant that another vouches for takes the losses until then as searched. Otherwise each new plant of an old fleet would search the whole archive before its first reading.
A plant that is upgraded has no note, so it searches for all earlier losses. Calling those searched would have kept the bug in just the fleets that `b026280d` ran.

## What else the rule needed

- Retired plants may go on writing. So a census searches anew if it has not heard some plant, or if plants that could make eras have left and are not revoked.
- A census ends after 10 s, and a search of a large archive does not. If each census began a new search, `revoke` would never pass. So a search that has outlasted a census counts for ten minutes.
- A release that was waiting for the lost plants had passed the check for doubt before there was any. The retirement would have let it through. A tick now checks again.
- A running fleet always has a tip that some plant lacks, and the live side of a split has tips that are left to it. So a search ends when no *awaited* tip is lacked.

## Tests

The simulator's `lost_sides`.
