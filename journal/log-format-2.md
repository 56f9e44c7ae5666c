# The log's second format: where a batch's proof lives

## The problem

A commit took three syncs in three files: the log, the note of its end, and its parity. A receipt waited for that at the plant and again at its keeper, under the commit lock.
A file had no bound, so nothing could be dropped. And what a node remembered lay in one small file and five kinds of empty file.

The promises had to stay. An acknowledged batch survives any eight pages in a row, at once and with no peer. A lost last batch never passes for an unfinished write. A plain power loss raises no alarm.

## One sync cannot keep those promises

A power loss keeps any part of the unsynced sectors. Say that all of a batch is written and synced once, with any number of copies and notes, and is then acknowledged. Damage that takes
every copy leaves a part of those sectors, which a power loss could have left too. A start must then either report a loss after plain power losses, or pass over a real one.
So the note must be written after the batch is durable, and an *answer* takes two syncs. A *batch* need not: the second sync can be the next batch's first, if both are in one file.

| design | syncs | an acknowledged last batch is lost past repair, after a power loss | other changes to the damage model |
| --- | --- | --- | --- |
| Three files, as in format 1 | 3 | Reported | |
| A ring that gets each batch twice, with the log following later | 1 | **Passes for an unfinished write** | After a power loss the ring has the only copies, so losing that side file loses history. |
| The same, with a note one sync later | 2, or 1 if shared | Reported | The same, and a start must replay the ring. |
| A head in the log's own file, with the note and the latest parity | 2, or 1 if shared | Reported | The last file has the only note of the end, so the manifest must list it. |

The table is reasoned. Only the head was built, and `heads.rs` in the store's tests checks its row.

## Measured

`experiments/commit-syncs/measure.py` does each design's writes and syncs and nothing else, for 800 orders a second on ext4. The machine was busy, with a load of 30 on 32 cores.
Each cell has the best and the worst of three runs, in milliseconds from when an order was due until it could be answered.

| | the disk as it is: median; p99 | with 1 ms added | with 1 to 5 ms added | syncs a batch, in the last column |
| --- | --- | --- | --- | --- |
| Three files | 0.9 to 1.2; 21 to 46 | 8.0 to 10.8; 25 to 40 | 17 to 28; 32 to 47 | 3 |
| Ring | 0.4 to 1.7; 7.5 to 8.6 | 2.9 to 5.8; 9.0 to 13 | 6.4 to 9.4; 12 to 20 | 1 |
| Head | 0.7 to 0.8; 14 to 16 | 4.8 to 11.9; 12 to 23 | 13 to 19; 23 to 34 | 2 |
| Head, sharing the next batch's sync | 0.7 to 1.0; 6.0 to 16 | 3.9 to 9.3; 12 to 18 | 9.6 to 16; 21 to 26 | 1.03 to 1.07 |

The ring is quickest, by about one sync. The head was chosen, since it weakens no promise and needs no new step in recovery: what a start finds is the same whether or not a sync was shared.

## Other choices

| choice | why |
| --- | --- |
| Tablets keep plain files | A tablet has no stream of batches to share syncs among. Three heads would take 120 KiB of a disk that must seal when it is full. Plain files are needed anyway, for old logs and for a plant with no room. |
| A head, and not a trailer | A trailer would keep records at offset 0, but must move as the file grows. A stale one could then deny an acknowledged batch. |
| The head takes no positions | Scans, splits, copies and parity see only records, as before. |
| The layout is in the file's name | No damage to the bytes can change it. It also means that an upgrade renames and rewrites nothing. |
| The manifest has a floor, closed places and the last file, and not every name | Each large shift is a file of its own, and the manifest is written whole. Files follow each other without a gap, so the names say the rest. |
| `damaged-*` stays a file | It has the bytes for a person, and operators accept a loss by removing it. |
| The dictionary is logged again in each stretch | The other way was to keep old dictionaries when their files go. But a suffix is abridged outside the commit lock, so nothing says which ones are still named. |

## What went wrong on the way

- A file that was cut short within its head made a start fail with `UnexpectedEof`, on a read of no bytes. Two old tests found that by accident, since their offsets now fell in the head.
- Heads would have taken most of the random damage from the simulator's short files, and the tests would have gone on passing. Random flips now spare a head, and one lost sector in four goes there.
- The sweep over a cut with little room failed. The cut reckoned with one copy of the rest of the log, but up to 256 suffixes wait in spools as well. It now goes in steps unless there is room for both.
  That cause was found by reading the files that the failed start left. Heads had changed how much room the sweep had at that step.

## Later

Batches now [share their syncs](syncing-off-the-lock.md), off the commit lock. A head grew from 40 to 80 KiB, for [a spare of each slot](bugs/torn-parity-costs-a-lost-sector.md).
Beginning a file takes five syncs under the lock, which a tick waits for.
