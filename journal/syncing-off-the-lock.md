# Syncing off the commit lock

## The problem

[Format 2](log-format-2.md) let a batch's second sync be the next batch's first, but each commit still made both under the commit lock. So a tick waited for two syncs of each import ahead of it.
With syncs of 200 ms at one plant, its median hold took 1,854 ms, or nine syncs.

## The design

A batch is *appended*, then its records are synced, and then its parity and note. Only after that is it *durable*, and shown or answered.

1. Under the lock, a writer puts its records and its commit in the log's *tail*, which is in memory. The next writer builds on that snapshot.
2. One waiting thread at a time leads a *round*. It writes all new records with one call, writes the parity and note for what the last round synced, and syncs once.
3. The leader publishes what has become durable. The runtime's ledger takes those batches in when it is next asked, so no callback runs under a lock of the store.
4. A writer that adds nothing still waits for what it saw. Otherwise `Known`, or the answer to a retried order, could rest on a batch that is then lost.
5. A failed round ends the store's *epoch*, and undoes every batch that is not durable.
6. Beginning a file, raising the floor and admitting a decree first wait, with the lock, until nothing is pending. A change to the index rides with the last pending batch.

Tablets have plain files and no stream of batches, so their commits stay under the lock.

### Ticks and the lanes' caches

An earlier note left this unbuilt, because a tick loads what it judges on into caches that readers share.

| danger | answer |
| --- | --- |
| A reader sees a run that is not durable | The cache of whole lanes takes only durable runs, and a tick works on a copy for the rest. A folded lane knows whether it has any. A reader of a short one loads it itself. A reader of a long one takes its answer, and holds it until those runs are durable. After 100 ms it loads the lane too. |
| After a failed sync, positions are used again | A folded lane, and a prepared suffix, each keep their epoch. Only those that went past the cut are made again, so a plant with a full disk keeps its caches. |
| A job reads a position just as it is undone, and reports damage | Work on the appended snapshot shares a lock that undoing takes. |
| A key is found unused up to a position that is then undone | Only the durable position is remembered. |
| A pending run cites a pending plan | Folding looks there too, and does not cache that plan. |

A reader cannot simply wait and then look again: on a part that every tick touches, it would always find a newer run.

### Marks

A mark used to prove that all before it was durable, so batches that overlap could have none. The earlier note meant to force one now and then. But damage ends at the next mark, so it would
have cost more batches, and each forced mark would have drained the pipeline. In a file with a head, a mark is now written with its batch, and proves something only up to the noted end. The bytes are the same.

Two things follow. If both notes and the parity are lost along with a batch of the last file, the loss is reported as possible, and no longer as certain. It is treated the same.
And a cut in steps copies a torn tail into a plain file, where its mark makes it a second loss beside the real one. That is reasoned, and was not seen.

## Measured

On a quiet 32-core machine, `twinlaw fleet --plants 8 --sites 2 --plant-cores 2 --tablets 40 --patches 50000 --order-rate 2000 --duration-s 8` ran three times at each of `80ff9e11` and `d85615ca`, in turn.
Only the rounds and the spare slots lie between those, so a plant still made one tick at a time. A preload set the time of a sync in the first two rows. Each cell has the range before, and then after.

| a sync takes | receipts' median, ms | receipts' p99, ms | holds' p99, ms | cores at the busiest plant |
| --- | --- | --- | --- | --- |
| 1 to 5 ms | 55 to 56; 43 to 44 | 80 to 82; 58 to 60 | 84 to 94; 62 to 68 | 0.45 to 0.52; 0.47 to 0.53 |
| 1 ms | 28 to 29; 26 | 42 to 43; 35 to 41 | 44 to 56; 39 to 80 | 0.61 to 0.65; 0.62 to 0.74 |
| What the machine's disk took | 22 to 23; 22 to 23 | 37 to 44; 32 to 42 | 35 to 57; 37 to 45 | 0.79 to 0.84; 0.76 to 0.88 |

So rounds gain on slow disks. On a quick one the ranges overlap, and they save no processor time anywhere.

`cargo run --release -p twinlaw-store --example commits` has four threads commit 800 ticks a second for 5 s. A preload made each sync take 1 to 5 ms, and 1 ms more for each 400 kB.
Each cell is one run on a busy machine, and gives the ticks' median and p99 in milliseconds. The first column is the same build with `commit` in place of `append`.

| beside the ticks, each second | both syncs under the lock | rounds | and the changes below |
| --- | --- | --- | --- |
| Nothing | 39, 86 | 12, 22 | |
| 5 shifts | 40, 101 | 12, 23 | |
| 60 shifts | 55, 135 | 14 to 16, 28 to 34 | 15, 32 |
| 5 photos of 1.5 MB | | 14, 41 | 14, 31 |
| 5 photos of 3 MB | 45, 160 | 14, 63 | 15, 45 |
| A photo of 30 MB | | 14, 62 | 14, 38 |

A thread there waits for its own last commit too, so its ticks take four syncs. In the case with syncs of 200 ms, the median hold took 923 ms before ticks overlapped each other, and 755 to 876 ms in three runs after.

- **Suffixes of up to 4 MiB go through the tail.** A file of their own costs four syncs under the lock, after a drain. With syncs of 1 ms the two ways were level at 3 MB (p99 18 and 19 ms), and the file won at 5.5 MB (17 and 27).
- **A staged file brings its parity,** made from memory with no lock. With syncs of 1 ms, that took the p99 beside a 30 MB photo from 30 to 9 ms.
- **Closing a stretch writes the manifest once,** so it takes five syncs and not seven. **A tick never does the index's maintenance.** Neither was timed alone.

### What a commit costs

Parity is made from the tail's bytes. It used to read each page back with a call of its own. By `strace`, a shift's commit now makes about 35 system calls, and a lone tick's 11.

On ext4 a lone tick's commit took 250 µs of processor time, against 80 to 100 µs in RAM. `fdatasync` had 47% of a profile, `pwrite` 6%, and the reads of slots and the check of the file's name 3% each.
So a cache of the slots was not built. What is left to save is the number of rounds, which the pace of ticks and imports sets.
A relayed tick, for which nobody waits, could let its second round wait a few milliseconds for the next batch. That is not built.

A plant of the reference fleet seemed to write 35 MB/s for 1.5 MB/s of log. A script with the writes of a 3 kB commit was counted 132 kB in `/proc/PID/io`, but 34 kB in seven requests reached the device.
The kernel counts a whole large folio when one page of it changes. Writing the head and the zeros page by page took the count to 27 kB, and saved no request and no processor time, so it was left out.

## Why an answer still waits for two syncs

The ring of [the format's note](log-format-2.md) needs one. But the proof there stands: with one, a lost last batch can pass for an unfinished write. These were weighed, and not built.

| way | gain | why not |
| --- | --- | --- |
| Write the parity with the records, and answer before the note | One sync at the plant, and one at its keeper | A power loss within that sync, with wide damage to that batch, would be silent. |
| Send a tick once its records are synced | One sync | If the second sync fails, a refused order would live on at the keepers, and the chain would fork. |
| Start a sync while another is under way | Half a sync | Linux reports a failure to only one of them, and a disk flushes one at a time. |
| A thread that only syncs | No leader to wake | Each commit on a quiet plant would pay two more switches. |

## How it is tested

The simulator runs each job on a stack of its own, and a commit gives way before each round. So every blocking commit has steps, with no change to its callers, and reads, other commits and faults come between them.
Planted bugs show a pending run, keep an undone one, and publish at the append. They were caught within 152, 12 and 3 seeds. The store's `pipeline.rs` stops the disk at each operation of a stream of overlapping batches.
No seed takes a log away from a running node, since the checkers know of a lost disk only while its node is down. The runtime's `pending.rs` does that once.

## What went wrong on the way

- The mark before a batch was at first not kept in the tail. The simulator lost its sector between two steps, and parity was made from the zeros.
- Restoring an unreadable page makes zeros of its rest, which used to fail the open batch. With a batch nearly always pending, that failed orders. The round now writes the tail again.
- A new log lost its only mark, and then power in its first batch. It looked wholly damaged, and the plant did not start. Its head says that nothing was acknowledged, and now that counts.
- Giving each step a delay of its own halved a simulated plant's capacity, and a test of overload failed. The steps now share the job's delay.
- Jobs on one thread shared the thread's scope for cold reads. A job now leaves it while it waits.
