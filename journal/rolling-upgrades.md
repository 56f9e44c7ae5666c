# Rolling upgrades: one switch for every format

**Problem.** An upgrade of five plants from `b026280d`, one at a time, stopped all of them. No upgraded plant took a hold until
the last was done, an old tablet's 50,000 patches were refused, and there was no way back. Real plants stay mixed for weeks, and
tablets lag by months.

**Decision.** Until a node holds the root's decree `Schema(6)`, it writes only what `cb3e7c20` reads. `Formats` turns the decrees
into each format's number, and nothing else does. CockroachDB and Kafka also roll first and finalise afterwards.
[The manual](../docs/upgrading.md) has the steps. The choices below rest on reading the old code and on running the old program. None was timed by itself.

## How a plant knows that a peer is old

| option | why it lost or won |
| --- | --- |
| A field in the hello | The old program refuses any other version or field. |
| A message that the old program skips, sent with the hello | The old program skips it only once it has answered the hello. A tablet that must seal first, or a plant that is reading its shelf, has not, and ends the link. |
| The same, sent after the peer's hello | A tablet asks for its list before the plant's hello has come. The plant could not tell "old" from "not yet", or each sync would take one more round trip. |
| **A second name in the TLS handshake** | The old program picks `twinlaw/1`. Both ends know before the first message, at no round trip. |

The plan was to use skipped messages alone. The handshake now carries that one fact, and the protocol stays at 5. The three new
messages go only to peers that are known to be new.

## What an old tablet gets

The old program stores the decree like any other, and reads on by laws 5. So it gets later revocations, which a new kind of decree
would have hidden. Each run is written under the lowest schema that can state it, so plain holds reach it too.

A run of schema 6 is the hard case:

- **Send it anyway.** The tablet refuses the answer and names the schema. An old tablet that follows everything still ends that
  way. But no part is named, and the list is downloaded again at each try.
- **Leave the lane out.** The tablet would call that lane current, and could show half of an order.
- **Refuse the list, and name the parts.** This won. The plant reads the wanted runs twice, but only for an old tablet in a finalised fleet.

We hoped that the plant could give such a tablet all its other parts, with the message that says which lanes an archive has
not given. The old program leaves out only parts that have just joined its list. So one unreadable part that it has long followed stops all
its holds, and that is why finalising waits for old tablets.

## The decree as a cause

A missing cause usually sends a suffix to the shelf. For the decree, that would put schema 6 into a folder that can still be rolled back,
and would need a new kind of cause in messages that old peers read. So such a suffix is put off, and its sender tries again.
An answer to a work list is exempt. It comes a round trip before the root's chain does, so each upgraded tablet's first sync would have failed.

The old program takes a run of schema 6 for damage, and cuts it out. So the store makes the empty file `log.format.4` before it
logs the decree or such a run, and copies it into each backup. The old program already refuses a folder with an unknown format file.

## Finalising stalls nothing

The catalogue and the feed's cursors carried the number of the laws. A new number would have rebuilt the catalogue, which took 43 s for
a first listing at 51 million entries, and would have sent every part through the feed again. A rebuild in the background was planned.
But laws 6 change no status, so both now carry the last number that did. For the same reason, reading a cached state by laws 6 only changes its label.

## Which tablets are in the way

The first rule was "an old tablet has called within seven days". A wrong guess was that plants would know that. An old plant keeps no
contacts, so just after an upgrade no tablet has ever called. Now every tablet that is not known to be new is in the way, until each plant
has watched for seven days. The test with the real program then found tablets that had only fetched, and were in no history. So
`schema` also takes the tablets from the fleet's folder.

A plant that is rolled back watches nothing. At first the other plants noted when they last saw it old. But with the real program, a
rollback that no upgraded plant met went unnoticed, and finalising passed beside an old tablet. The old program does leave one sign:
its start removes every file `temporary.*`. So a plant keeps an empty file of such a name, and begins its seven days again if that is gone, or if its
store is a copy. A tablet can be rolled back too, so it counts as new only by a call that is later than every plant's gap.

Contacts are one file, and not a note. All notes share the manifest, which commits wait for, and 6,000 contacts take some 400 kB.

## A new fleet

`init` seals the decree as its root's first pack, and each enrolment carries that pack. A mark in the root's enrolment would have
needed no pack, but would have been a second way to be finalised. Three places took "no chain at all" for "a new store", and now leave the root's chain out.
The node's folder keeps the pack. When the first start used it up, a wiped tablet read by laws 5 until its next sync.

## Leaks that the rolling cases catch

| planted | how the stage failed |
| --- | --- |
| An export always has the newest version. | The old program refused each export as "of an unknown version". |
| A tablet tells old plants its version, in a message that they cannot skip. | The upgraded tablet's sync with an old plant got 502. |

## The simulator runs what the product runs

At first the simulator neither saved contacts nor told versions, since two of its tests failed with them. That switch hid three faults:

- [A full tablet never freed its disk](bugs/full-tablet-never-reads-its-last-runs.md).
- [A plant fetched 148% of a backlog](bugs/short-catch-up-passes-for-a-flood.md).
- An empty sync took 514 bytes, where 500 are allowed. A tablet now tells each plant its version once in each start.

## An upgrade during a shift change

```sh
twinlaw fleet --plain-twin --unfinalised --seed 8411 --upgrade-from PROGRAM    # and in turn without that option
```

Six plants of two cores went from `cb3e7c20` to `ab54213c` with one rollback, so in eight restarts within 60 s, under 300 shifts and 4,000 orders a second. Both were plain release builds, on a machine that ran nothing else.
Every answer was right, no order failed or was sent twice, and every receipt had two plants and two sites. The seeds were 8411 to 8413.

| p99, ms | with the upgrade | with none |
| --- | --- | --- |
| Receipts | 38, 35, 41 | 51, 36, 33 |
| Releases | 58, 53, 64 | 78, 55, 51 |
| Reconnect until saved | 92, 66, 90 | 90, 56, 52 |
| Catch-up | 655, 3,210, 737 | 180, 127, 125 |
| A hold at every plant | 655, 2,690, 655 | 51, 31, 32 |

Catch-up and holds count until every plant shows them, also one that is restarting. We did not trace the second run's 3 s. Three earlier runs with an upgrade also had every answer right, but we failed to keep their figures.
In those, a plant stopped in 0.1 to 0.2 s, or 0.7 s for the rollback, and was ready 0.3 to 0.6 s later.
