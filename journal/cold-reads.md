# Working above a floor

## The problem

[Eras](eras.md) gave the store a floor, and a read below it gave `Cold`. No caller knew what to do with that. One cold suffix failed its whole batch, a cold order failed for good, and `Lookup::Unknown` asked for no fetch.
The catalogue, the feed, recalls and `verify` all began at position 0.

The aims were an old part in 500 ms and a list of 400 in 3 s, at 30 ms from the archive. With a dead archive, holds and the work on recent parts were to keep their speed.

## Who waits

| option | outcome |
| --- | --- |
| Block in the read | Not built. A hung share would take every thread of a pool, and a tick with them. |
| Return the lacking blocks in each error | Not enough. Dozens of callers turn an error into "not yet" or into a text, and the blocks are lost there. |
| Note each miss on the thread, whatever becomes of its error | Built. `noting` gives all that a job found cold. A miss outside such a scope is a *stray*, which is fetched too and then stirs the exchange. So no `Unknown` stays unknown. |

One fetcher asks for each block once, however many wait. Each request has a thread of its own, 48 at most, since a dead share may never return one. Large reads leave a quarter of those to small ones.

A tick's writer has every block that the tick builds on. So plants give each other blocks when the archive is slow, and a tick spreads with no archive.

A suffix that waits for a block has a cause of its own, `Missing::Unfetched`. The code that gives up on causes cannot match it by accident, so it is never stuck or stranded.

## A hold with no archive

| option | outcome |
| --- | --- |
| Refuse it | A hold is the one order that must never wait. |
| Build on the heads that the directory lists | Each receiver would need those heads' pages to admit it, so it would not spread. |
| Write it with no parents | Built. The laws take it as concurrent with all that the lane has, so it can only make a reading worse. |

A run with no parents could be the twin of a dropped one, and a receiver would have to look that up. So its nonce comes from its plant's previous seal, which no dropped run can have had unless it was adopted.
No order passes an earlier one on its part. So an order that keeps a hold waiting for a slow archive is refused.

## What read the log from its start

| reader | now |
| --- | --- |
| The catalogue | It covers the log alone. Directories have its terms, and nominate the older parts. A status cannot be a term, since a later era changes it. So `held` looks at the parts that ever had a hold. |
| A recall | It passes the log's lanes first, and then the archive's. A lane that cannot be fetched is set aside, so it holds up no other. |
| The feed | A cursor also has an era. From below the floor it gives all parts of the later eras, by name. A 409 was simpler, but would have sent each slow subscriber through all history. |
| A tablet's token | It holds below the floor only if its list has had no news there. Otherwise the tablet states its lanes again. |
| `verify`, `backup` | They begin at the floor. |

## The cache on disk

Blocks are appended to 16 files, and the oldest file goes. A file for each block would have needed an order of use on disk, and a listing of a million names at a start.
Before each rise, the plant reads its recent parts as they will be under the new floor, and keeps what that touches. Folded lanes survive a rise, and keep their orders' keys.

## Pages

The first design cached and pinned decoded pages of 256 KiB. A decoded page is some twenty times its stored size. With a budget of 64 MiB and parts that never retire, four plants spent 89% of their time decoding,
and work lists never ended: each step evicted what the next one needed. Now a block is at hand if its bytes are, and it is decoded only when it is read. A directory's row names the plans of its page, so a touch decodes nothing.

Pages are also smaller. These are single runs of the store's example `eras`, with 30 ms a round trip, on a busy 32-core machine:

| page | archive, `shifts 10000000 16384` | list of 400 | archive, `ticks-2 1000000 32768` | list of 400 |
| --- | --- | --- | --- | --- |
| 256 KiB | 73 MB | 433 ms | 147 MB | 6,950 ms |
| 64 KiB, chosen | 81 MB | 166 ms | 154 MB | 389 ms |
| 32 KiB | 88 MB | 178 ms | 160 MB | 290 ms |

Work lists no longer stall there. After 160 s of `twinlaw fleet --shifts 20 --duration-s 6 --gap-s 3` on four saturated cores, 212 and 217 tablets had synced with that budget, and about 235 with no archive.
Neither kept up, since each list had grown to 700,000 entries. With the budget, six answers took so long that rises overtook them four times, and after five minutes a sync passed the run's limit of 120 s.

## Measurements

`cases/archive/slow_or_dead_archive.py` ages three real plants by 160 shifts within 64 MiB. It empties their caches, and adds 30 ms to each opening of a file in the archive. Later it kills and starts them,
and makes the archive fail and then hang. This is one run, on a 32-core machine with a load average over 100 from other work.

| what | aim | median | worst |
| --- | --- | --- | --- |
| An old part is read, 40 times | 500 ms | 81 ms | 293 ms |
| An old part is ordered on, 40 times | 500 ms | 87 ms | 100 ms |
| An old part is exported, 24 times | 500 ms | 80 ms | 439 ms |
| A list of 400 old parts, from one lot and from 20 | 3 s | | 617 ms |
| All 64,000 parts are listed | | | 13 s |
| With a hung archive, a recent part is read | | 3 ms | 7 ms |
| A recent part is ordered on | | 7 ms | 14 ms |
| A hold on an old part is at every plant, once the archive is known to be down | | 16 ms | 32 ms |
| A tablet syncs a shift on recent parts | | | 615 ms |

Half a second of that sync is the wait in which the plant learns that its archive is down.

## Wrong guesses

- **A cache needs no sync.** After a power cut, a plant had dropped its log and lost its copies, so its recent parts needed the archive. The cache is now synced before each rise.
- **The types would find every caller.** The check of a tablet's former lanes took `!is_yes()` to mean "lacks", and a sync with a dead archive never ended. Real processes found it. That check now has the answer `Unknown`.
- **A list's lanes name all that it needs.** A new part may cite an old plan. Each such plan began the answer again, and a tablet gave up after four. The answer now keeps its chunks until their plans have come.
- **A pull that brings nothing new has failed.** The tip may be held below the floor. The simulator found this and the one before.

## What remains

- A part that never retires gains a page with each era, and a read or an order decodes them all. [old-archives.md](old-archives.md) has the figures.
- A listing by `in-work`, `nonconforming` or `contested` alone folds every archived part.
- To find a dropped seal by its id alone walks its writer's archived chain.
- [cheap-drops.md](cheap-drops.md) says what changed once old parts were the normal case.
