# Why the promises end where they do

[The guarantees](../spec/assumptions.md#what-they-assume) list the cases in which a promise does not hold. Each was
accepted only because the node cannot tell the case from another in which it must act as it does. This entry keeps those
arguments, so that nobody tries again to close a gap that cannot be closed.

## A start that misses an order

| case | why no design avoids it |
| --- | --- |
| Every other plant's copy was lost. | A tablet may have the order, but no plant knows which, and tablets may stay offline for ever. |
| `--start-alone`, or the only holder was revoked or retired | The operator has told the plant not to wait. |
| So many cut-off keepers were retired that no quorum was left. | To an old disk, this looks like a restart beside one dead keeper. The plant also could not tell those keepers from dead ones, after whose retirement it must have copies again. |
| A clone | Two processes with one key cannot be told apart, so the one that lacks the order may speak for both. |
| Snapshots of every keeper | A snapshot leaves no trace, so those keepers look like ones that were never sent the order. |
| Snapshots of two keepers at a large site | Byte for byte, this is a site that is back from a power cut with one machine dead or no link, and such a site [must start](site-starts-and-snapshots.md). |
| All plants in reach went back to before the fleet grew. | Byte for byte, this is a smaller fleet that has been restored or is being founded. |
| A plant went back to when it was alone. | This looks like a fleet of one that has restarted. |

A plant that has lost three of its four keepers cannot choose new ones by itself. An old disk would believe the old list,
and could miss the new one.

## A start that waits for a dead plant

A plant cannot tell a restart from a rollback, so every start must rule out that an order is hidden.

| case | what the dead plant may hide |
| --- | --- |
| A fleet of two | It has the only other copy of each order. |
| A fleet of three | The two that stopped may have taken orders that the third never saw. |
| A new plant | Its folder looks like a copy from before its first tick, and the dead plant may have the last copy of its orders. |
| A replacement | Its folder may be a copy too, and a majority had its first list of keepers. |
| An empty disk | The disk does not say who its keepers were, and they may all be among the silent plants. |
| A second keeper is wiped or has restarted. | Those two may be the keepers that had an order. |
| No list of keepers, or a missing cause | The dead plant may be the only one left with that list or cause. |

## A release that misses a hold

| case | why no design avoids it |
| --- | --- |
| An offline patch | No plant can know what an offline tablet has recorded. |
| A young hold, or one on a minority | A plant that waited for every other could release nothing while one was down. |
| A pause just before the commit | This looks the same as a pause just after the commit, and the release was sent before the hold. |
| A retired plant, or a plant that starts alone | The first is an order not to count the plant. The second is how a fleet is founded. |

Plants that force a retirement may be a site that has gone on alone. So if one plant that they retired returns, all count
again. A wiped or restored plant may have forgotten plants that are joining, so it counts for no release until it has met
over half of the others.

## Lost causes

An entry's position comes from its parent, so an entry whose parent is on no disk has none. Without `clear`, a part with
such a failure could never be released. The rest of that entry's shift waits for an operator because the parent may still
be on a tablet that is away, and showing the rest would show half a shift.

## Keys, keyless calls and sites

A successor root does not disarm the old key, since a node cannot tell which of the two is in the right hands. The same
measurement with no key on two branches cannot be told from two honest ones. No measurement tells a building whose
network is evenly slow from two buildings, which is why `--site` exists.

## Loads, keys and clocks

| limit | two histories with the same bytes | why no refusal |
| --- | --- | --- |
| [A redated sheet, or a false `--again`](struck-values.md) | The old value is loaded again, or a retest has the same result. | It would stop every dated or declared retest. |
| [A call of 0.1.0](bugs/earlier-keyed-call-counts-twice.md) | The lost call had this key, or another. | A restored tablet could record no keyed failure offline. |
| [A very old key](bugs/dropped-key-is-taken-for-another-order.md) | The key was used before, or never. | Every new key would need the archive. |
| [A file on its way](bugs/files-and-standing-links-told-no-clock.md) | The file came two days late, or its tablet's clock was two days slow. | The file's failures would be kept out. |
| [A blind hold](bugs/slow-clock-makes-a-blind-hold-an-escape.md) | A slow plant held the part after its release ended, or a restored plant ended the release later under a used seal number. | The part would stay free. |
| [A possible loss](bugs/sound-journal-is-a-possible-loss.md) | The journal ended at a sector, or lost its last write. | The tablet could not deliver. |
