# Syncing off the commit lock: a design that is not built

## Where it stands

[Format 2](log-format-2.md) lets a batch's second sync be the next batch's first. Nothing does that yet: each commit makes both syncs under the commit lock.

Four real plants took 256 holds a second for 8 s, with 1 to 5 ms added to each sync. The builds ran alternately. The machine had a load of over 150 on 32 cores, and the two builds' profiles were not matched, so the figures are rough.

| from when a hold was due until its receipt, ms | medians of three runs | p99s |
| --- | --- | --- |
| `7f7db13`, three syncs a commit | 142, 106, 132 | 521, 352, 531 |
| Format 2, two syncs | 75, 73, 79 | 221, 216, 235 |

With syncs of 200 ms at one plant, its median hold still took 1,854 ms in one run, or nine syncs. The aim is five. We take most of that to be the wait for the lock behind imports, but did not trace it.

## The design

A batch is *appended*, then *durable*, and then *noted*. Only a noted batch is shown or answered.

1. A writer appends its records and its commit, keeps the resulting snapshot for the next writer, and lets go of the lock.
2. One waiting writer at a time leads a round. It writes the parity and the note for all that is durable, and syncs. That makes the appended batches durable, and the durable ones noted.
3. The leader publishes the noted snapshots in the order of the log, and updates the runtime's ledger in that order.
4. A writer that adds nothing must still wait for what it saw. Otherwise `Known`, or the answer to a retried order, could rest on a batch that is then lost.
5. A failed sync undoes every batch that is not noted, and fails all their writers.
6. Closing a file, adopting a staged one, changing the index and raising the floor first wait until nothing is pending.

The files need no change. A mark is valid only at its own position, once all before it is durable, so batches that overlap go without. A scan that skips damage then goes on at a later mark, so one should be forced every few batches.

## Why it was not built

Steps 1 to 6 are safe for imports, which touch only the store. A tick is different. It judges orders on the writer's snapshot, and loads that into the lanes' caches, which readers share.

- A cached lane may be further than its reader's snapshot. That is harmless today, since anything further is durable. With an appended snapshot, each use of such a lane must be checked for showing what is not.
- After a failed sync, positions are used again. A lane that has cached an undone batch would keep its runs, and would skip those that take their place. That is a wrong answer that lasts.

The simulator has no threads, and would see neither.

| way out | cost |
| --- | --- |
| A tick waits until nothing is pending, and then goes first | It is safe, and imports share their syncs. But a tick still waits for a shift's sync. |
| A tick judges on the noted snapshot, and waits only if a pending batch touches what it read | It needs all that a tick reads: lanes, components, recalls, decrees and keys. One that is missed lets a plant release a part while it shows a failure. |
| A tick judges on the appended snapshot, in copies of its lanes that reach the caches once it is noted | Copying a busy lane is dear, unless it is a layer over the cached one. |

The first is the next step. Before any of them, the simulator should be able to run a commit as two jobs, so that power can fail between them.
