# Eras: an archive, and a floor under the store

**Problem.** At the reference load a plant's 8 GiB fill in about five hours, and a replaced plant needs 35 minutes for each day of the fleet's age. Records are kept for 40 years.
So a plant must keep only recent history, and read the rest from an archive that the fleet shares.

A spike had shown that books sorted by part work. Two things had not been tried: look-ups below a floor, and a start from an era. This entry is about those. The formats are in
[the archive's reference](../spec/archive-format.md) and [the store's](../crates/store/README.md#the-floor). [making-eras.md](making-eras.md) and [cold-reads.md](cold-reads.md) say how nodes use them.

These options lost before any code was written:

| option | why it lost |
| --- | --- |
| Each plant moves its own old files away | About 480 TB a year for 40 plants. Each new serial number would probe every remote segment, and a new plant would still replay everything. |
| A shared archive with pointers to packs, and no books | In the spike a lane took 59 reads at the p99, against 4. |
| Lanes in shards, or a few plants that keep everything | Disks still grow, ticks span lanes, and a lost disk means moving terabytes. |

## Cold is never absent

Some forty callers gave a failed look-up a default, as in `holds_seal(..).unwrap_or(false)`. With a floor, look-ups fail all the time. Clippy cannot ban `unwrap_or` for one error type,
so yes-or-no questions now return a `Lookup`, which has no default. A test parses the workspace and guards the other reads. It goes by the names of methods and receivers, so it misses
`matches!` and `flatten` on an iterator. It has already caught a new caller.

Most of the old defaults were on the safe side. These were not:

- A stream of packs left out part of a shift, in two places, and reported nothing.
- A failed locator became an empty one, which asks for a whole chain again.
- A tablet that could read neither its log nor its note took no part to have joined its list.

The index also wrapped round at a position of 2^48, which is 27 years of the reference load. It now refuses.

## Decisions

Unless a figure is given, the options that lost were reasoned about and not built.

**An era's packs are in its writer's log order.** The first plan was an order that every plant works out alike. That needs a topological sort, and a twin or a repeated plan gives one cause two sources,
so the sort would have to consult earlier eras. Packs are not canonical either, since their frames may be made anew. So the volume is an input. Any plant gets the same objects from the same volume, and to
attest an era is to write it again.

**A place in the archive is a `LogPosition`** that sorts before the log's. It names a pack, and not a run in a book. So "places order causally", "equal positions are one pack" and `seal_at` all still hold,
and their callers did not change. The price is that `seal_at`, and `proof` with no part, fetch from the volume.

**The log and the era overlap, and the log wins.** Each plant's log has its own order, so no floor is exactly an era's end. Hiding the overlap would have renumbered the index's branches at every drop.
Letting the archive win would have made the oldest retained history cold, and shown a cursor in the overlap what came after it.

**A start never asks the archive.** Indexing the log again needs old history in three rare cases: entries that a dropped run has too, a fork from a dropped seal, and declarations on a forked chain.
Copying the old runs into the log would have put them after their children. Instead a replay guesses, and the commit ends with the true state. That is one mechanism for a crash and for a lost index.

**An era is written through a scratch store.** The manifest's chains, counts and keepers then come from the code that every node runs, and admission shows that the volume lacks no cause.

**One kind of table.** Directories, name sets and side tables are the same tree of hashed blocks. A name with no serial number is a stem with one member, so the planned second filter was not needed.
Each level of a tree has objects of its own, so a merge streams, and objects can still be named by their hashes.

**Heads have whole ids.** The spike kept 8 bytes of each. But a parent is only claimed, so any writer could name an entry that does not exist and shares those bytes.

**Pins.** Without them, a read that needs more than the cache holds would fetch for ever. The tests run with caches of 0 bytes.

**Admission does not look for photos in the archive.** Their ids are random, so each new photo would cost a fetch from each directory.

## What the tests found

The seeded test has three stores. One writes tiny eras. The second has another log order and drops, among faults on 30% of the requests to two places, crashes, lost indexes, damage, copies and wipes.
The third drops nothing. Of seeds 0 to 9,999, 9,624 passed, with over 42,000 drops, and one failed and so ended its batch. After that fix, seeds 4,600 to 6,199 passed. The whole range was not run again.

A second test compares readings, trails, exports, verdicts, retries and history hashes through `Replica`, and passes 200 seeds. The tests catch each of the eleven bugs in `crates/store/planted`.

- An order's other lane was adopted in another era, and `orders` missed it. It now follows every lane that it finds.
- A copy of a store took its snapshot's floor, which is not the log's while a floor is rising. The copy did not open.
- A peer's locator reaches far back, so serving a peer that was nearly level was cold. Old seals now count only if the newer ones leave something to send.
- Seed 4624: a replay kept a declaration of keepers that had been superseded. It takes many commits at once, so it saw a later fork too early. That fork was at the first seal, and so had no amendment.
- **A wrong guess that found a real fault.** Seed 171 failed on the order of packs, and I blamed twins. The test was at fault: it admitted half a tick. But the fault with twins is real. If the archive's first copy
  of an entry stays in the log, a dropped child comes before both copies. Such a floor is now refused until it can take both. The default seeds do not reach that, so it has a test of its own.

## Measurements

These are single runs of the example `eras`, on 32 cores under a load of 50 to 60 from other work, so times are rough. The archive is a folder, with 30 ms added to each round trip for the reads.
Parts are drawn evenly and never retire, which is the worst case for the directories.

| | `shifts 30000000 16384` | `ticks-2 2000000 32768` | `shifts 60000000 256` |
| --- | --- | --- | --- |
| Eras; directories | 13; 6 | 4; 4 | 1,200; 17 |
| Store with no floor, at the end | 225 MB | 159 MB | 492 MB |
| Store with a floor, the most at a tenth | 32 MB | 109 MB | 3 MB |
| Archive | 364 MB | 307 MB | 832 MB |
| Import in the last tenth: no floor; a floor | 0.51 s; 0.81 s | 12.2 s; 14.0 s | 4.2 s; 3.9 s |
| Writing an era | 1.2 to 1.9 s | 8.5 to 8.9 s | 0.15 to 0.34 s |
| Manifest | 103 kB, 600 writers | 7 kB | 210 kB, 1,200 writers |
| Beginning from the last era; its name sets | 70 ms; 62 ms | 50 ms; 65 ms | 71 ms; 63 ms |
| An old part, median; worst of 100 | 61 ms; 134 ms | 67 ms; 125 ms | 61 ms; 127 ms |
| A list of 400 old parts | 0.37 s, 14 MB | 2.5 s, 84 MB | 0.41 s, 16 MB |
| A million new serial numbers, with no fetch | 1.5 s | 1.1 s | 3.1 s |

In the last run the process grew from 82 to 340 MB, and did not grow in the last tenth. That is within its two stores' caches, but the run is too short to show that memory stays flat.

Tests hold three more figures. At 10,000 eras a manifest has at most 34 directories and, with one writer, under 5 kB. An old part then takes at most four round trips. The name set of 10^9 consecutive serials is under 1 MiB.

With no floor, the example `import` runs the same number of instructions as before, to within 0.3% for each of its three shapes. That count includes making the history, so it would hide a small change.

Three figures are worse than planned:

- **The archive is 1.6 to 1.9 times a store with its index.** A volume lacks the dictionary that abridges ticks in the log.
- **Writing an era takes about twelve times its size in memory,** since its runs are sorted there: 400 MB for 32 MiB of ticks. Eras of 256 MiB need that sort on disk.
- **Import with a floor is up to 1.7 times slower** when most lanes are old. Each lane asks each name set, and then a directory.

[The manual](../spec/archive.md#what-still-grows) says what still grows.

## What remains

- **Serving below the floor** fetches one block for each round trip. A restored writer that forks there sends its whole chain again.
- **A tablet's budget.** A tablet gets no floor. Past its budget it copies what it needs to a new store.
