# A tablet delivers what it acknowledged, and says truly how far it has got

A check of the first release on real processes found several ways in which a tablet kept patches for good, or said that
they were safe when they were not. This is what was behind each, and what else was considered. Options that were only
reasoned about are marked so.

## Photos

A plant fetches photos after the packs that cite them. But `unsent` fell to 0 with the outcome for the packs, and a carrier
let go once two plants had the packs.

| option | why not, or what it costs |
| --- | --- |
| The tablet asks about each photo by id (not built) | In a fleet of one plant no photo is ever safe, so each idle sync would grow by 32 bytes a photo |
| The tablet asks about its chain once the packs are safe (not built) | A second round trip in a sync with nothing missing |
| **The plant asks a second plant which of the writer's photos it lacks** | Two small messages between plants, and only for a chain that has cited a photo or is new since the plant started |

The answer lists what the second plant lacks, and the first compares that with what it holds itself when it next answers a tablet. So a
photo that is gone for good holds up nobody, and one that turns up later makes the answer out of date with no bookkeeping.

Two more ways to lose a photo came from the simulator. In seed 572194 a plant had been given a tablet's file, and then fetched the same
packs over a link. I inferred from the trace that the file had been deferred, and left the shelf with its photos. Photos have no causes, so
they are now admitted as soon as their suffix is deferred. And a tablet's file is in causal order, which can move a pack away
from its photos. A carrier then shelved them with another writer's pack, and let go of both together.

## A full disk

Sealing needed room for a spool and for the log, while the journal still had its own.

- **Send from memory, with no commit** (not built). It would also help a folder that 0.1.0 left full. But a seal that a plant has and
  the tablet has lost is a fork after the next restart, and everything that reads a chain would need a second source.
- **Zeros ahead in the log's own file** (not built). Nobody could take that room. But each failed batch and each large suffix
  truncates that file, so the room would be given up and taken again anyway.
- **A file that holds the room.** It costs one `fallocate` for each 256 KiB of journal, and as much disk again as the journal.
  A program that is filling the disk in the very moment of the seal can still take the room.

The tablet's own suffix is now staged in memory, where its packs already were, so one copy on disk is enough. A start also needs a block
for `node.json`, and `send` needed two temporary files. The first borrows from the reserve, and the second falls back to memory.

## A backlog past a suffix's limits

An offline tablet left its shift open at every seal, so 1.2 GB of notes became one suffix that no plant would open. It now ends the shift at
256 MiB. A file holds all shifts as one suffix, so the limit before compression is now for each shift, with 16 times as much for the whole.
A shift that 0.1.0 had already grown past the limit is not mended: its seals are signed.

## Damage at the end of a log

Zeros over the last 40 bytes of a journal take the mark and the commit, and look like a torn write. Reporting every torn tail as
a possible loss would be a false alarm after many power losses, and would still miss a batch that is wholly gone. So each log now notes
its acknowledged end in a second file, without a sync. The report used to last one start. It now lasts until the copy of the bytes is removed.

## The index and a pack at once

The rebuild stopped at the damaged pack, and both naming that pack and finding its place asked the index. The pack's own head names
it unless the damage is in its first 8 KiB. Otherwise, or with no peer, the node reopens its store, as a tablet already did. That is kept for last
because a start shelves everything after the damage.

## A backup that did not restore

I expected a fault in what a lagging plant sends. The history was sound, and `verify` was wrong. The plant sent runs again that the tablet had. The
pack with the first of them also had something new and was logged, while the packs with their proofs had nothing new and were not. `verify` then
wanted a proof for the second copy. It now judges a run where it first stands, so old folders need no repair.

## A call that is repeated after a restore

The memory of a key is a memo, which never leaves the tablet. Entries do come back, and the only field that a writer may choose is a run's
nonce. So a keyed call derives its nonce from its key and body. The price is a run for each such call and part: 171 bytes of log for a keyed call
of one count, where it was 126. A single patch that is not a count is therefore left unmarked, since that is how an application would send each
measurement.

## Two idle syncs that were too long

I took them for one fault. Each was replayed at the commit where it failed.

- **482716** was real. A carrier let go of a suffix, and got the same one again before the job that removes it had run. The job removed it
  all the same, and the carrier went on offering a pack that it did not have.
- **561255** was the checker's. It counted what the tablet carried, another tablet then handed it one more pack, and the sync rightly offered that too.
  It stopped failing when an unrelated change moved that hand-over.
