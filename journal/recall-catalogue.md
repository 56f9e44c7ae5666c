# Recalls: a catalogue that follows the log, not rows written at import

## The problem

A recall lists parts by status, name prefix, tag, gauge or writer, over a million parts and 100 million entries. It may not
miss a part, scan history, or slow an import by more than a tenth. Status is the hard one: it takes a fold, about 6,000 lanes
change each second in shift change, and a plant's two cores are then nearly full.

## Options

Only the last was built. The others fell to arithmetic on figures that we had.

- **Fold at import.** 6,000 lanes at 0.1 to 0.2 ms is 0.6 to 1.2 cores.
- **Rows in the store's index for each run's gauges, tags and writer.** A reference run meets all eight gauges, so its one
  34-byte row would become ten: 2.4 B more a patch, where 2.5 are left, and ten times the merging. Its keys are hashes, so it
  cannot find a prefix, and status would still need something else.
- **Such rows for each pack.** They are cheap, but every pack has every gauge, so a search would read all history.
- **A general key-value library.** It would not run on `Disk`, so it could not be tested against power loss like the rest.
- **A catalogue of our own that follows the log afterwards**, with one row a part, sorted by name.

## How it stays right while it is behind

Facts that only accumulate (name, writer, gauge, a tag's add) come from a skim that hashes nothing, and each keeps the log
position where it first held. A stored fold keeps the position that it is good up to. A listing fixes one position, finishes
the skim, and folds any candidate whose stored fold is not for that position. So the background thread is only an economy, and
a page can be answered for an old position. That matters: if each page read the latest state, a part that became an escape
behind the page's cursor would be in no page, and no single frontier would describe the list.

One number, `settled`, says that every part last written before it has been folded. A search by status then needs only the
blocks that have that status or a later run. A flag on each stale row was the first idea, but the flag stays in old segments
after a newer one has the fold, and each search would visit those rows until a full merge.

Returning an empty page with "more" would have bounded each call. It was rejected because a careless client reads that as
"no such parts". A call blocks until it has a part or the end.

## Numbers

A million parts and 100.7 million entries, from `twinlaw fleet prepare` with `--plants 1 --tablets 0 --parts 1000000
--earlier-patches 95 --earlier-orders 5`. One run each of `experiments/recalls/measure.py`, on a 32-core AMD EPYC whose load
average from other work was 70 to 330, so CPU times say more than wall times.

| `listings` | wall | CPU |
| --- | --- | --- |
| First page, or no match, for nine filters and combinations, after a restart | 7 to 19 ms | at most 10 ms |
| All 999,997 parts that met one gauge | 4.1 s | 1.4 s |
| With no catalogue: the first listing, which skims the whole log | 49 s | 19 s |
| Then a page of 1,000 parts, none yet folded | 0.15 s | 0.12 s |
| From nothing until every lane is folded, in at most 95 MiB | | 123 s |

The catalogue took 4.3 MB, or 0.04 B an entry. That flatters it: these parts have consecutive names and equal gauges, and
come 400 to a pack. A restart took 0.15 s without it and 0.21 s with it, and does not open it.

A hold on 19,999 of those parts, as one order, took 5.2 s from the command, with its check of the names.

`import`: an empty plant caught up in 59 s and 26.6 s of CPU, of which the catalogue's thread had 0.55 s, or 2%.

`feed`, on one plant with 200,000 parts, 100 tablets in 20 s and 4,000 orders a second offered, for 20 late flags:

| entries a second | changes a second | from saved until the subscriber heard: median | longest |
| --- | --- | --- | --- |
| 208,506 | 3,613 | 0.64 s | 1.06 s |
| 228,182 | 3,962 | 0.20 s | 0.59 s |

## What it missed

[cold-lanes.md](cold-lanes.md) tells what was done about the first two.

- **The feed is not cheap in shift change.** In the second run one subscriber was 26% of the plant's CPU samples: 18% folding
  and judging, 6% loading. The plant was not held to two cores, and on two full ones the delay would be longer. We hoped to skip
  lanes that were never released, but in the reference shift every lane was.
- A listing by status alone, right after a shift change that touched a million lanes, waits for about 100 s of folding.
- A merge is not cut into steps, so a listing can wait for one. That wait grows with the number of parts.

## Tables since a time, and the first listing

At 51 million entries, a `table --since` with no rows replayed every part, and a restored plant folded every part for its first listing by status.
[`first-listing.sh`](../experiments/recalls/first-listing.sh) times both, at a plant on two cores with 500,000 parts. Each figure is one run of a release build, on cores that a test suite also used.

| | `78ecab24` | after |
| --- | --- | --- |
| An empty `table measurements --since` | 23 s | 45 ms |
| The first listing by status after a restore | 84 s | 29 ms |
| The same with no catalogue at all | 61 s | 65 s |
| `backup` | 17 s | 16 s |
| `restore`, which checks the whole history | 395 s | 407 s |

Each of the first two rows is one change. A row now has the latest time of its part's entries, and a block the latest of its rows. A backup now copies the catalogue.

| option | outcome |
| --- | --- |
| Note the latest time in the fold | Not built. A plant's folded lanes are thinned, and parts that are not yet folded would all be candidates. |
| Terms for each run's day, month and year | Not built. They would serve archived parts too, but terms are already a fifth of a signer's work, and eras are behind. |
| Note it in the skim | Built. It takes a second pass over a run's entries, and a new version of the catalogue, which an upgraded plant makes once in the background. |

**What is left.** With a floor, `--since` still replays every archived part, since eras know no dates. A plant with no catalogue, as after an upgrade or a flood of imports, still folds every part once.
That takes 1.2 µs an entry, and the skim alone takes several seconds. So the first listing could meet 1 s there only if imports folded, which would cost them several times their present time.
