# Cheap drops, and quick dropped parts

## The problem

On the working day, drops took receipts from tens of milliseconds to seconds. At full size, 40 plants read 176 GB from two buckets of 2.3 GB ([where the time goes](where-the-time-goes.md)).
The [floor's design](cold-reads.md) took an old part for a rare thing. But a disk holds hours of history, and a part lives for weeks.

The design had one answer for every user of a dropped lane: fetch its pages, and fetch them ahead at every plant. The users need very different things.

| user | where | how often | needs |
| --- | --- | --- | --- |
| Admission | Every plant | 6,000 runs a second | That each parent ends a held run, and that no held run has the same header |
| The check of an order's key | Its plant | Each order, and each hold again later | That no dropped order has the key |
| The search for struck values | Every plant | Each lane that leaves the log | A fold, but only of a lane with a strike |
| Judging, lists and readings | One plant | Each lane that is not in memory | The lane's runs |
| The drop | Every plant | Each 32nd of the budget | That two archives have the eras whole |

## What changed

**Admission asks the plant's own disk.** The index had all that admission needs, and a drop threw it away. Each drop now saves the rows of its runs in [a file of their own](../crates/store/README.md#the-ends-of-dropped-runs), at 19 bytes a run when each lane has two.

| option | outcome |
| --- | --- |
| Only each lane's heads | Not built. A shift builds on the heads of hours ago, and orders have gone past those. By our estimate a quarter of a late shift's parts would need a page at every plant. |
| The directory's heads, kept on disk | Not built. It has the same gap, and a look-up expands a leaf in each span. |
| Letting the index's segments expire later | Not built. A row takes 35 bytes, and a bad sector in a mapped file ends the process. |
| Every run's end, with a height for each lane above which nothing older ends | Built. Files never merge, and the oldest can go at any time. |

**A new key needs no lane.** The keys of the latest eras were in memory already, and yet each order's lanes were read for its key. A lane is now read only if it has runs in an era that may have the key.

**Only a lane with a strike is folded before a drop.** A busy plant's catalogue is always behind, so a drop folded every lane that left the log. It also marked each cold lane, which every plant then fetched.
Format 3 now has a term for a lane with a void, a correction, a need of stamps or a plant's own hold.

**A busy plant does not fetch recent parts ahead.** That work saves a small fleet from a dead archive, so it stays. It now rests if few of the parts would fit, or if it would take more than a twentieth of a core.
The room goes to the directories' rows of lanes, so that the one plant which needs a lane gets it in one round trip. Keeping the set by differences was not built: each merge of spans changes every part's blocks,
and a set that does not fit is useless however cheaply it is kept. [A later entry](recent-parts.md) built it after all, and ended the resting.

**A drop is a job of its own.** It was the end of the round that also tells a writer how far the log is archived, so no era began meanwhile.

**Plants share the reading back.** By itself each plant would ask each bucket for all that the archive gains. That is about 3.7 MB/s, so 40 plants would ask for 1.2 Gbit/s. A plant now says which era it begins to read, and then that the era was whole.
For five minutes the others check only sizes, in one request for each era and place. That still finds a lost, short or unmounted copy. It misses only rot within those minutes, which does the same harm as rot just after the drop.
A word that must be newer than the drop's plan was considered, but plants drop at different moments, so each would wait for most of a stretch.

## What each change gained

The machine was compiling throughout, and a plant got 0.8 to 1.5 of its two cores. So the shares are of single profiles of two plants, and no time here is a sound one.

| work at a plant | before | after |
| --- | --- | --- |
| Admission below the floor | A look-up in each span, and a page for each concurrent run | 0.015 of a core at half the working day's rates, with no fetch |
| Checking holds' keys again | 0.18 of a core, at the working day's rates | Not in the profile |
| Reading lanes for orders | 0.08 of a core, in format 2 | 0.04 at half the rates, in [format 3](../spec/archive-format.md) |
| Recent parts | 69% of the eras' threads in the spike | 0.13 of a core at half the rates with only the limit on their number. The limit on time came after that profile. |
| Struck values before a drop | 2,000 folds a second or more, or 0.3 of a core (inferred) | 0.07 at half the rates |
| Whole reads of each archived byte for a drop, three simulated plants | Three | About one |

These fleets had no photos, and ran for 30 s. Each is one run, on a seed of its own.

| `twinlaw fleet --working-day`, p99 | cores that a plant got | receipts | catch-up | refused | disk over budget | lag of eras | memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, with 128 MiB | Not reported | The last came 115 s after the load ended | | | | | |
| The ends, the separate drop and the sharing | 1.0 | 30 s | 28 s | 22% | 1.53 | 45 s | 920 MiB |
| With format 3, keys and strikes | 0.9 | 29 s | 9.4 s | 21% | 1.57 | 37 s | 703 MiB |
| The same at half the rates, with 64 MiB | 1.3 | 344 ms | 1.5 s | 0 | 1.30 | 4 s | 511 MiB |

The plain twin alone takes about one core, so the second and third rows show only overload. Only the last of them was read back, and every answer in it was right.

One more run had photos, every change here, and nearly all of its cores: `--working-day --duration-s 25 --tablets 125 --disk-budget 128MiB`. Every answer was right, no order was refused, and memory peaked at 644 MiB.
**It missed the other targets:** receipts' p99 was 623 ms, catch-up's 3.7 s, and the disk 1.27 times its budget. Eras lagged by 12 s, and only four of the six plants dropped in the measured time.
Plants computed on 1.65 to 1.87 of their two cores. Ticks, the state machine and sockets took about 0.9 of a core, and the threads of eras and drops 0.3 to 0.7. Preparing drops was 0.15 of that, of which recent parts, on their first credit, were 0.09.
Admission below the floor took 0.015. So the cores are now the bottleneck. The whole 60 s were not run with these changes.

## The roofline, and what is left

A drop must read its stretch once, and write about a tenth as much. At 2.5 MB/s that is under 0.01 of a core. Admission needs one read of 1 KiB for each old lane, which is also about 0.01.
A bucket must give each object back once, and each lane to the one plant that needs it: about 4 MB/s, and some 6,000 small requests a second for the whole fleet (inferred). The spot checks add about three times what the archive gains.

- A drop expands the same shifts up to three times: for strikes, for the catalogue, and for the names of new lanes. One pass would save about 0.08 of a core.
- An order that looks at no patch still fetches and expands its lane's frames of shifts.
- Every plant folds or fetches each leaving lane that has a strike. In a fleet whose plans need stamps, that is every lane.
- A cached lane is loaded again if a drop moves one of its runs. Folded lanes, which orders use, are not.
- The log's files are removed under the commit lock. That was not timed.

## Wrong guesses

- **A floor is known by its log's position and digest.** A store that begins again from its era keeps both, and has more below its floor. Its old file of ends then said that a held parent was absent.
  Seed 7 of the store's test found that. A file is now tied to the dropped chains too.
- **The walk over recent parts was the main cost.** Once it rested, half of the eras' threads went to checking holds' keys again, which read each hold's whole lane.
- **A limit on the number of recent parts bounds that walk.** A fleet just below the limit still walked them all at each drop.
