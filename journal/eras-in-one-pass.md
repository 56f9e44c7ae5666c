# Eras in one pass, and archive format 3

## The problem

On [the working day](where-the-time-goes.md), eras archived 41 MB of 17 GB. Each of an era's three signers spent 0.62 of a core on reference rows and 1.45 on file rows, and 900 MiB. There were five causes.

1. Each pack was admitted again, to a scratch store with an empty cache. That store looked each lane up in the directories of all earlier eras.
2. Each run was encoded anew with its proof, and each page was decoded again as a check.
3. Each object took three requests at each place, one after another. An era has 10 to 20 objects, so that was 60 to 120 round trips.
4. An era ran at the lowest priority until an eighth of the budget was late, and a job keeps its priority to its end.
5. Further plants joined in whenever an era was slow.

## The roofline

The reference rate is 250,000 values and 6,000 runs a second, in 2 to 4 MB of log. These figures are inferred.

| what a signer must do | reference rows, cores | file rows |
| --- | --- | --- |
| Expand and hash each shift once, for its runs' ends and terms: 3 and 16 ms a shift | 0.016 | 0.08 |
| Parse and prove 4,000 orders, at 4 µs | 0.016 | 0.016 |
| Compress and hash about 6 and 9 MB | 0.02 | 0.02 |
| Sort and write 40,000 rows, and merge them three times | 0.015 | 0.02 |
| In all | 0.07 | 0.14 |

The index cannot spare the first line. It has only hashes of names and 48 bits of each id, and a directory needs both whole.

## What was built

**The log vouches for an era.** A signer has verified and admitted each sealed pack already, so it holds every cause. What it must still check is that each cause comes earlier *in the archive*,
and that no two runs share entries. One sorted probe of its own index finds each parent's position, and the earlier era's chains say whether they have that position. A parent that the log
lacks is below the floor, and so in an earlier era. An attester compares each pack of the volume with its own copy, and verifies one that differs.
This check never refuses. A fork, a twin, an adoption or any doubt goes to the scratch store, which `archive verify` always uses. The store's seeded test demands the same manifest from both.

**Format 3 has a shift once.** A lane's row names the pack's head and one frame, as blocks inside the volume. Both come in one round trip. Orders are still copied, since a busy lane has one in every tick.
Their pages are plain bytes under zstd, with the proofs in a section of their own.

**Objects go out together,** to all places at once, and are read back by comparing. An era's uploads take six round trips. The last three manifests stay in memory, and a merge reads ahead in all eight tables at once.
A writer goes on from its own era without waiting for the round that publishes it.

**An era ends at 48 MiB of memory,** and runs at a priority between orders and shifts.

**A slow writer keeps its turn.** A writer whose era took over half a turn halves the next, so others keep seeing progress. A slow era also counts as load. [The halving has since gone](cheaper-eras.md).

## Each change's own gain

The example `era_cost` archives a stopped plant's log in eras of up to 8 MiB, into memory. Both logs have 5.8 million entries: 100 shifts, 80,000 orders, and an earlier history with one patch and one order on
each of 200,000 parts. So they have four times the runs that 20 s of the reference rate bring. The machine had a load of 70 to 100 on 32 cores, and one unchanged run took from 5.8 to 10.8 s. So only the ratios
between neighbouring runs mean much. Every row has the new sorting and merging, so the first is already quicker than `cb3e7c20`.

| the writer's processor time, s | reference rows, 46 MB | file rows, 86 MB | archive / log |
| --- | --- | --- | --- |
| Format 2, scratch store | 30.9; 32.8 | 53.6 | 3.3; 3.5 |
| Format 2, the log vouches | 20.3 | 24.8 | the same |
| Format 3, scratch store | 10.4 | 19.3 | 3.0; 2.2 |
| **Format 3, the log vouches** | 10.8; 9.8; 5.8 | 17.6; 17.1; 12.8 | the same |

An attester took the same time, within 5%. The last figure of the last row was taken just after the row above it. The bench has no floor, so it does not show what the scratch store spent on fetching.
Reading a lane of 2.7 runs with only the tables at hand took 110 to 280 µs in format 3, and 500 to 1,200 µs in format 2. Proofs add half as much again.

The profile is now flat. Expanding, hashing and parsing packs take about a third, terms a seventh, and the tables and their merges a fifth.

## What lost, and wrong guesses

- **Heads under a topic of their own** would have made admission's look-ups dense. Admission no longer needs them, so lanes' rows keep one prefix.
- **Proofs of orders by reference** would save most of the book, which is as large as the log's ticks twice over. But a work list would then fetch one block of ticks for each order, and forty plants read what three write.
- **Nodes of 8 KiB** gave an old part a fifth round trip at 10,000 eras, which a test caught. Leaves stayed small, and indexes have 64 KiB.
- **The writer could take cited plans from its own cache.** But if the archive had lost one, no attester could check the terms, and eras would stop. So only attesters do that.
- **We expected a smaller archive.** It is 2.2 times the log for file rows, and still 3.0 for this reference log, in which orders with long proofs are most of the bytes.

## What remains

- Several plants could still write one era. [Claims](one-writer-of-eras.md) ended that.
- Each manifest has every writer's enrolment and chain, which is about 2 MB for 6,000 tablets. A table of them would end that.
- A signer expands each shift that it verified a moment before. Keeping each run's name, end and terms from admission would save most of the first line of the roofline.
