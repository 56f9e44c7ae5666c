# Serving and fetching lanes

[Compact answers](compact-answers.md) have since replaced the packs, the spool and the head start that this entry describes.

**Problem.** Tablets with over 100,000 entries to fetch got 0.08 to 0.43 million a second, against a million. In a storm,
answering work lists was the largest plant's largest cost. None of it had been profiled.

**The rig.** A run with the reference's ranking but a fraction of its length has no busy lanes: after 30 s, no tablet had
100,000 entries to fetch. So the ranking was made steeper, until a tablet's shared parts had about 27,000 runs, as a busy
tablet's would at the end of ten minutes. A program, `lane_cost`, which `f879a34` added, then served that plant's lanes to new tablets.
All times are processor time on a machine with a load of 20 to 90
on 32 cores, so builds ran in turn.

## 1. Proofs that were thrown away

Half of the time for cold lanes was in making proofs. Every run got one, and then vouching dropped three in five. And a
path was made by hashing its frame's whole tree and its pack's again: some 450 hashes in a shift of one patch a part. That
grows as the root of the pack's size, which is why ten times the patches had cost 14 times as much.

Now a proof is made only once it is known to be needed, and a decoded frame or head keeps its tree. Loading lanes in batches,
so that each frame was decoded once, could go too: requests and packs are both sorted by part, and the cache of frames does it.

## 2. The same bytes, compressed for each tablet

For busy lanes, the largest costs were zstd, encoding and hashing items, and the walk that decides who vouches for whom. All gave
nearly the same result for each tablet, but not quite, since each asks from another point and at another moment.

| option | why not, or why |
| --- | --- |
| Keep whole answers | No two are the same. Not built |
| Keep encoded ranges, each with the set of its runs that had proofs | The walk over the whole lane stays, which was a fifth of the cost. Not built |
| Ranges that prove their own last runs | 40 more proofs in each range, and 40 more signatures for the tablet. Not built |
| **Blocks of 256 runs that rely on the next 256** | Chosen |

Vouching is transitive. If a plant's run in the next range descends from one in this block, it vouches for it whether it has
a proof or is itself vouched for. So a block depends on 512 runs and on nothing about the tablet, and nobody walks it again.

| medians of three, at `e377cf2` and then at `0ec8239` | plant, ms | tablet, ms | kB |
| --- | --- | --- | --- |
| 379 cold parts in a row | 59, 32 | 22, 19 | 805, 709 |
| 380 cold parts at random | 117, 70 | 65, 40 | 1,418, 1,343 |
| 20 shared parts | 93, 27 | 103, 93 | 3,167, 2,788 |

## 3. Bytes

On a link of 20 Mbit/s those 3.5 MB take 1.4 s, and all the work above a sixth of a second. Frames of unsealed packs had been
kept small for the sake of proofs, which are never made from them.

| frames of up to, KiB | 32 | 64 | 128 | 256 |
| --- | --- | --- | --- | --- |
| cold parts in a row, kB | 806 | 709 | 663 | 644 |
| shared parts, kB | 3,133 | 2,899 | 2,766 | 2,753 |

Blocks have 128 KiB. Other lanes have 64, since a tablet decompresses a frame to read one of them. An order's run is still
about 100 bytes, of which 32 are an id that the tablet works out anyway from the run before. Leaving those out would need a second
encoding of packs, and was not built.

A tablet with a new list also stopped waiting for its shift to be admitted before it asks. The plant may then not know the
tablet's heads, but a locator has their parents. If the tablet had no token, the plant may send some of the shift back at the
next sync. I did not measure this change alone: it needs slow links to show.

*Dropped: telling the plant which enrolments and plans the tablet has.* Half of it existed, unused. The plant would have had to
tie that knowledge to each token, and most enrolments on a shared lane are new to the tablet anyway.

## 4. One patch a part

With proofs cheap, a fifth of the plants' time was in one instruction: the comparison in a binary search of the index's layers
in memory, which missed the cache at each step. Those layers now have a directory, as segments do. On the tablet, half of
verifying was climbing 16 levels for each proof. Neighbours share nearly all of them, so the last hash at each depth is kept.

## 5. A tablet's first status

A work-list tablet's history hash covers every lane that it ever held, and a start loaded them all to find their heads, under
the lock that recording needs. The heads are now saved in a file, with the log's digest, and only later lanes are loaded.
Reading that file still takes time for each lane.

## 6. Three stages in a row

The plant made the whole answer, then sent it, and then the tablet verified it. Cutting it into several suffixes would have
overlapped them for nothing, but a tablet must get all of a tick's runs or none. So it stays one suffix. The plant makes it in steps
of 64 to 1,024 lanes, and its upload waits when it catches up with them. The tablet verifies each whole pack in its spool as it
comes, and the import goes on from there. If that fails in any way, the import starts from the first byte, so errors still come
from one place.

| 134,081 entries, seconds, three runs each | `d4de274` | with both |
| --- | --- | --- |
| at 20 Mbit/s | 1.75 to 1.77 | 1.63 to 1.65 |
| at 200 Mbit/s | 0.34 to 0.35 | 0.20 to 0.23 |

*Wrong guess: the head start leaks.* In the next fleet run, idle tablets had up to 38 MiB where they had had 11. A profile in time
order showed a second request after the fetch. It had just been added, so that the sync after an early fetch has nothing to state. Its
locators loaded every busy lane that had come, and the cache kept them. It now repeats the locators of the first.

## 7. At the reference size, the profile is flat

`lane_cost` misled twice: it ran on the C library's allocator, where the product has jemalloc, and its tablets held nothing. It is gone.
`plant_growth` plays the whole reference shift change into the largest plant, with tablets that hold what real ones do.

| serving, % of a core; two pairs of runs, side by side | mean | minute 1 | minute 10 |
| --- | --- | --- | --- |
| `297e3bf` | 6.5, 6.7 | 3.2, 3.0 | 11.4, 11.3 |
| with the changes below | 5.4, 5.5 | 2.6, 2.7 | 9.0, 8.9 |

- **Lanes of 64 to 511 runs were loaded twice.** A tablet's own run is 125 entries high, so such a lane looked mostly held, and was put
  in the lane cache to find out.
- **A lane's first block was never used**, since a tablet has a few of its runs. A block that is seven eighths wanted now goes whole.
- **zstd at level 1.** With `slow_link.py`, the median answer took 95, 89 and 88 ms at levels 3, 1 and -1, for 3,844, 3,891 and 3,890 kB.

*Wrong guess: caches of its own would make serving cheaper.* With them and the finer steps of section 8, the median answer went from 87 to
95 ms, as that rig's small log had mostly hit the shared caches. They stay for another reason: a thread of low priority held locks that ticks
need, and pushed ticks' packs out. A busy plant also makes one step at a time, not two. And a commit used to mark each list that follows
its part, where it now marks only those that have not been marked since they last asked. **What these three do for receipts was not measured.**

What remains: finding and reading runs 49%, of which parsing is 14 and decompressing 12; compressing 15%; proofs 12%; encoding and hashing items 8%.

| design that would avoid more | why it was not built |
| --- | --- |
| Keep the encoded tails of busy lanes | Orders and shared parts come from one ranking. So between two requests at the largest plant, any lane gains about 4,000 / 20 = 200 runs, half a tail |
| Send stored frames as they are | A tablet would have to hold part of a sealed pack, with runs whose parents it lacks. That is a new format |
| Fewer proofs | One for each writer's last run in a lane is the least that shows who wrote it |
| Fetch from a quieter plant | A token is good at one plant only, so each sync would be a first contact |

## 8. A fast link ran dry

Cold lanes are made at about the speed of a 200 Mbit/s link, and steps that doubled from 64 lanes left it idle for each. They now start at 32 and
grow by an eighth. `slow_link.py` became stricter at the same time: 20 different lists, each with a shift to seal and upload.

| share of 200 Mbit/s, the median tablet | before | after |
| --- | --- | --- |
| One pair of runs with 12 tablets, at a load of 25 | 67% | 81% |
| Three pairs with 20, at a load of 45 to 63 | 53, 35, 58% | 62, 36, 65% |

That is still a miss. The link was idle while the tablet sealed, while the plant first encoded a busy lane, and during the last commit. Asking while the
shift is being sealed would close one, but needs a hello that promises more offers. With no shift at all the median sync took 201 ms in place of
212, so it was not built. The reference fleet's slowest tablet took 2.4 s, ten times any of this. We think that it waited for a plant whose cores
were full, where serving has the lowest priority, but did not confirm it.

## Whole fleets

As `experiments/growth/shapes.py` runs them, catch-up with 50,000 patches on as many parts went from 4.6 s at `e377cf2` to 0.57 s, and
with a list of 20,000 parts from 3.6 s to 1.2 s. The first figure of each pair is one run, on a busier machine.

## A run served twice

Serving from blocks dropped a repeated run only within one block. A tablet that two peers serve at once can log a run twice, and its
export was then refused. Five fault runs showed it, none with a wrong reading. Our first three tests for it passed without the fix,
probably because both copies fell in one block or the second was never logged.
