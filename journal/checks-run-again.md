# The fuzz targets, new seeds and planted bugs, run again

A model ran these at 5b5de14, on six cores of a machine whose load was about 100.

## Seeds

8,000 seeds from 100,000,000, over all themes, failed three times.

| seed | checker | cause |
| --- | --- | --- |
| 100003655, `clones` | P1 | [A bug](bugs/stranded-beside-its-cause.md) |
| 100001493, `losses` | P8 | The check was wrong. Both keepers died under 260 holds, and the plant said `busy` 560 ms later. Until they have been silent for a second, dead keepers look like slow ones. The check had allowed `busy` only at a plant that was slowed itself. It now allows any fault between plants, and demands that the queue has stood for 500 ms. |
| 100003285 | `keepers` | The simulated operator used `--start-alone` some milliseconds after a tablet had brought the plant's tick to another plant. The guarantees list that case. The operator now waits until the plant has such ticks. |

2,500 more, after that day's other fixes, failed once: [another bug](bugs/listed-tick-was-not-sent.md).

## A tablet without its reserve

With the reserve taken out, a few seeds failed P1. The one that was traced, 968 of `disks`, hid no loss. The tablet had sealed in memory and restarted, so the pack was gone and its patches were
back in the journal, as `spec/storage.md` says. No seed had reached that path, because the simulated disk always gave the reserve's room back.
Half of a tablet's full disks now take that room, and the tablet syncs, records and crashes meanwhile. P1 lets a restart lack just the tablet's own packs that were only in memory, and still demands
each acknowledged patch and photo. 700 seeds of `disks` had 26 such starts, and lost nothing.

## Fuzzing

The seeds of `peer` now have every kind of message, and those of `history` have recalls and keyed calls. Tests hold them to that. `peer` ran for 900 s and reached 42,684 edges, against
33,658 in 150 s with the old seeds. `history` ran for 400 s and reached 32,763, against 26,551. The other targets ran for 150 s or more. None found a bug, but `peer` made only 92,187 runs and `history` 23,893.

`suffix` once reported a forgery. That was a seed from newer fixtures, written into the corpus of an older build, so `fuzz/run` now clears that corpus.

## The `keys` check of the promises

It demanded that a second repeat of a call on a restored tablet give the first life's ids. That was wrong: the first repeat had saved the call again in the parts that the disk lacked, under new ids,
and each patch counted once. [The checker](../promises) now demands exactly the ids that this disk gave, and refuses a second saving on one disk, which it had let pass.

## Planted bugs

All 31 were caught, the rarest within 478 seeds. Two patches no longer applied, and were planted again. Two new ones show that P7 can fail, for a sync and for an idle fleet.
The script's own run with no bug passed its 2,000 seeds. For lack of time, eleven bugs were planted by a second loop beside it.

## A second reading

Another model read those changes to the checks, and tightened three.

| check | what it had let pass | what it demands now |
| --- | --- | --- |
| P8, `busy` | Any slowed node, or any parted plant | The plant is slowed, or faults leave it no quorum of its keepers. `spec/limits.md` had left out that slow keepers cause `busy`. |
| P1, a seal in memory | The loss of a pack that was on the disk, if it was first seen beside one in memory. The loss of a patch that was shown and never acknowledged. | A copy of the disk lacked the pack, and the tablet shows all of it after the start. |
| `keys` | After one unanswered repeat, any new ids in every later life. A mix of two savings in one part. A saving on a disk that had already said `repeated`. | Each unanswered repeat explains one new set of ids in a part. A disk always gives the ids that it first gave. |

The operator's wait before `--start-alone` changed no check, and stays. At 5b5de14, seeds 100001493 and 100003285 fail, and both pass with today's `busy` check and that wait.

Seed 110002568 of `losses` failed `keepers` at 02da330, and the check was wrong. Images had taken a later list from every keeper, which the guarantees list. One of those keepers was heard on its image, and was
restored again 112 ms before the plant became ready. The check looked only at the last replacement. Seed 110024895 was alike. Now an image counts if the keeper ran on it, without the tick, during that start.

Seeds 110013913 of `clones` and 110017365 of `leaving` did not converge. Two processes were left of the fleet, and each had retired plants while they were apart. When they met, those plants counted again, as
`spec/protocol.md` says. The simulated operator did not retire them once more, as `docs/operating.md` tells it to. It now does that, once, and the tally counts it.

Four more seeds failed, and were mended later.

| seed | checker | cause |
| --- | --- | --- |
| 110023065, `leaving` | `keepers` | [A bug](bugs/clones-list-displaces-the-plants.md) |
| 110038451, `losses` | `pieces` | [A bug](bugs/starting-plant-denied-a-tick.md) |
| 110013762, `clones` | `prompt` | The check was wrong. It allows two comparisons in turn, and two were made. But their timers run out only at a sweep, and this seed drew sweeps of 150 ms. The check now rounds both timers up to a sweep, which changes nothing at the default timers. |
| 110026011, `losses` | P8 | The check took the fleet to be healthy while a plant had a loose lane, which the status lists only once it is stuck. A grown list was then refused, as documented. The ending now waits until the status can list the lane, and so also demands its adoption. No refusal is excused. |

Those are all the failures in 48,000 seeds from 110,000,000: 30,000 at 02da330, 12,000 at efa9d54 and 6,000 at b5b89f6. Scripting an earlier bug found [one more](bugs/unlisted-tick-was-denied.md).

### Fault runs

Each theme and one plain draw ran at efa9d54, on seeds 110001 to 110010.

- Three runs lost nodes to a SIGHUP, in the second in which the shell that started them ended. They were run again from a detached shell.
- `once` failed in `rollback`, `two-disks` and the second `backlog`. The checker did not know a plant's hold on half of a move. It now demands that such a move is marked as a piece, and the three records hold.
- The plain draw, 110010, failed `unaided`, and the check was wrong. One of two plants was never ready, and the other was, and lost its disk. A start without an operator could have missed that one's orders, so the wait is right.
  The check took each first disk to be established. It still does, unless the plant was killed in its first 10 s, had said that it was not ready, and was never seen ready. Some plant must also have lost its store. The record holds.

### The promises, from outside

Seeds 40000 to 40014 ran at c25219a with [the checker](../promises) brought up to laws 3, one for each of 15 themes. All held but 40003 and 40004. Neither lost anything, and the checker now has these changes.

| seed | check | cause | what it demands now |
| --- | --- | --- | --- |
| 40004, `slow-disks` | P8 `once` | The check did not know a plant's hold on half of a move. | The order is one hold, and names a component whose move, sent by a client, is marked as a piece. |
| 40003, `wide` | P1 `durable`, `feed` | A running plant found wide damage, started again by itself and cut its log, as `spec/storage.md` says. It denied three bases before it was ready, and refused two older cursors. The check saw no new start. | The plant's log shows the cut, and each cut has a wide damage of its own. A basis is denied only until the plant is ready. A cursor is refused only across the cut. |
| 40003, `wide` | P1 `photos`, `listings`, `uses` | The last reads were the first to meet the damage at another plant, which started again and was ready 2.5 s later. The check took its errors for missing photos and empty lists. | A plant that was dealt wide damage is asked again for up to 25 s. An error is never an empty list. |

The kept records were judged again. 40004 holds, and fails if the pieces are unmarked or the hold names another component. In 40003, `durable` and `feed` hold. They fail without the damage or the cut,
on a denial once the plant is ready, and on a later refusal of a cursor.

Its other three checks still fail on that record, which has only the errors. So copies of its five plants were started. The damaged one gave all 283 photos, and the same readings, listings and uses as a sound one.
It was then damaged once more, started again by itself, and gave them all after 1.8 s of asking again. Two new runs of `wide`, 40003 and 40030, held.

That plant also [denied photos while it caught up](bugs/photo-is-denied-while-catching-up.md).

## A third reading

Another model read those changes. Five were looser than the promise.

| check | what it had let pass | what it demands now |
| --- | --- | --- |
| The simulator's `keepers` | An image on which a keeper had stopped before the start began, if it was replaced only later | The keeper ran on it during that start. |
| The simulated operator's second retirement | Any two retirements at two plants, also if each had heard of the other | Neither had heard of the other's. A first try demanded that each still counted that plant. Seed 120000661 of `leaving` showed that a wiped one may not know it at all. |
| The fault runs' `progress` | `catching-up` for a photo at a tablet | Only a plant says that. |
| `once`, in the fault runs and the promises | Any number of holds for one half move. In the fault runs, also a rejected move or one into another assembly. | One hold for each accepted move that is a piece. That includes the assembly which a move leaves, as `spec/laws.md` has it. In the promises, each life of a plant writes it once. |
| The promises' last reads | 25 s of any errors for each asker and phase, with no restart, and 404 for a photo | 25 s in all for a plant. Each error says `damaged`, or falls in a start of the plant's own. |

The four seeds that had needed the first two still pass. Seeds 41001 to 41005 of the promises then ran at 17f1268, four of them `wide`. Two failed, through faults of the checks:

- In 41001, `backup` named wide damage in a log and failed, as `docs/operating.md` says. That is now allowed, while the plant has damage that it has not cut out.
  At first only a cut at a start of its own ended that excuse. Another model read that, and now any cut or wipe does.
- In 41003, a client used a connection from before a plant's own start. The new check of the last reads now counts that error from when the connection was made.

Both checks then held on those records, with the time of the connection and of the backup put in by hand. The kept records fail without the damage or the start, with a second hold, and with one hold written again and again.

## The last run of the simulator

It has 200,000 seeds from 130,000,000. The first 150,000 ran at 1045e98, and 11 failed. Two bugs were then fixed, and the run began again at 71ad06a, from its last seeds.
All 200,000 ran there, and 10 failed.

| cause | whose | seeds | at 71ad06a |
| --- | --- | --- | --- |
| [A plant's clone takes a tablet's news](bugs/clone-takes-a-plants-news.md) | product | 130011606 | Fixed |
| [A carried revocation is not fetched](bugs/carried-revocation-is-not-fetched.md) | product | 130058564 | Fixed |
| [Plants keep asking for lost photos](bugs/plants-keep-asking-for-lost-photos.md) | product | 130011238 | Open |
| [A plant keeps asking a connected carrier](bugs/plant-keeps-asking-a-carrier.md) | product | 130146334 | Open, though the seed passes |
| [`verify` calls a sound journal damaged](bugs/sound-journal-is-called-damaged.md) | product | 130180005 | Open |
| [A retirement at a wiped plant is undone](bugs/retirement-at-a-wiped-plant-is-undone.md) | product, a listed limit | 130033369, 130057029, 130187055 | Open, though the second seed passes |
| [An image from before the first tick](bugs/image-from-before-the-first-tick.md) | product, a listed limit | 130096232 | Open |
| [A first list of keepers after the tick](bugs/check-misses-a-first-list-after-the-tick.md) | check, at a listed limit | 130170860 | Open |
| [A flipped bit in the index is found too late](bugs/simulators-ending-is-too-strict.md) | simulator | 130036492, 130134464 | Open |
| [The operator does not drop a part](bugs/simulators-ending-is-too-strict.md) | simulator, at a listed limit | 130091663 | Open |
| [A lost sector is met after the faults](bugs/simulators-ending-is-too-strict.md) | simulator | 130122677 | Open |

All but 130134464 fail in the same way at 17f1268. That seed takes another course there, and its cause is in the simulator. No check was changed or given an excuse.
