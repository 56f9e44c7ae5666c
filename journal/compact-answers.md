# Compact answers to work lists

**Problem.** Late in the reference shift change an answer was about 4 MB and 99 ms of the plant's time. On a slow link the bytes were the whole
wait. With short lanes from many writers a plant served 10,000 to 90,000 entries a second, at 400 to 600 bytes each. A tablet that was stopped in
a download kept none of it, and 64 slow downloads stopped every other long one.

[A later entry](work-lists-side-by-side.md) goes on from here.

**The rig.** `plant_growth` has one plant stand for 39, so it shows too few proofs, and it has no tablet. `work_lists` makes a history in which all
40 plants sign, and measures real processes. Its late answers averaged 3.93 MB before any change, close to the 4.2 MB of the fleet run. The
machine's load average was 40 to 110 on 32 cores throughout, and an unchanged early answer took from 35 to 57 ms, against 25 on a quieter day. So the bytes below are
exact, and the times are good only as ratios, and only roughly.

## Bytes

An order's run was about 100 bytes, mostly the ids of its parents and of the effects that it ends. The tablet hashes the earlier runs anyway, so
it can work those out. A measurement was 9 bytes, where [columns](rows-or-columns.md) had given under 4. Columns had lost for storage because every
verifier would need a second decoder. On the wire that does not hold: the tablet builds the usual bytes again, and signatures check them.

| mean answer, kB | packs, as stored | compact |
| --- | --- | --- |
| Reference list, second 30 | 830 | 318 |
| Reference list, second 570 | 3,934 | 1,443 |
| 200 writers, each with one patch on each of 500 parts | 46,646 | 4,143 |
| 1,500 writers and 100 parts | 58,818 | 6,568 |
| 100 writers and 10,000 parts, of which every twentieth is listed | 31,258 | 8,966 |

The ids, the columns and the proofs were written together, and I did not measure them apart. Cutting chunks to 64 KiB (see below) later took the
first two rows to 325 and 1,466.

*Not built: fewer proofs.* What the tablet stores must be valid by itself, and one proof for each writer's last run in a lane is the least that
the format allows.

## The plant's time

For crowded shapes the cause was the order of reading. Lane by lane, each run decoded and hashed a frame that the cache had just lost. A batch of
lanes is now read in one pass through the log, and grows until it has 64 runs from each pack that its lanes share. It is also sent in log order, so
the runs under one seal share a chunk and the tablet checks that signature once.

| thousand entries a second of the plant's time | before | after, under a heavier load |
| --- | --- | --- |
| 200 writers | 34 | 235 |
| 1,500 writers | 21 at first, and 91 from cached blocks | 200 |
| every twentieth part | 10 | 58 |

The last row is still short of 200. A proof needs the hashes of all the runs in its frame, so that list pays for twenty runs to send one. Only
stored trees would avoid that, and they would nearly double the size of such shifts on disk.

*Wrong guess: the compact form would also make reference answers cheap.* I expected columns to cost a third of what zstd did on rows. Encoding
turned out to be a quarter of an answer, and the total hardly moved. Two changes followed, neither measured by itself, since their
gains are smaller than the machine's noise:

- A frame keeps the ids that it hashed for a proof, so the runs that are then taken from it are not hashed again. In profiles of early answers,
  SHA-256 fell from 17% of the work to 15%.
- A run that is only passed on is not scanned. Taking runs out of frames fell from 20% to 9%.

| plant's time, ms; pairs at similar loads | packs | compact |
| --- | --- | --- |
| Second 30, one after the other, with only the first of those | 35 | 30 |
| Second 30, side by side, with both | 42 | 39 |
| Second 570, one after the other, with only the first | 128 | 97 |
| Second 570, a quarter of an hour later, with both | | 85 |

That is far from the floor. What is left of an early answer is reading and decompressing frames (32%), encoding (31%), proofs (12%) and the index
(5%). Late, it is mostly one read of the log for each tick that touches a lane too quiet to have blocks. Those ticks lie far apart, so reading
ahead would copy more than it saves. I did not try mapping the log.

## The tablet's time went up

The tablet must now compress what it stores, which the plant used to do, and it must decode. Verifying the new packs in the usual way would also have
decompressed and hashed everything twice, so `Gathering` checks the items and makes the pack in one pass. Even so its processor time rose by
a quarter to a half: from 42 to 63 ms early, side by side, and from 197 to 245 ms late. Of a late answer, signatures are 23%, decoding and parsing 26%, compressing 18%,
and admitting 10%.

I accepted that because the wait is what counts. The chunks do not depend on each other, so up to four threads check them when the link is faster
than one core. At 200 Mbit/s the late answer's bytes take 58 ms where they took 157, and at 20 Mbit/s 0.6 s where they took 1.6.
Storing frames without compression would save the 18%, but I expect that it would triple a tablet's log. It was not built.

## Going on after a break

Before, the plant kept a broken-off answer for ten minutes, and the tablet kept its bytes in memory.

| option | why not, or why |
| --- | --- |
| Admit each chunk as it comes | A tick could show in one lane and not in another |
| Write the bytes to disk, and have the plant keep the answer | A tablet that is opened once an hour, or a plant that restarts, starts again. Each slow tablet also costs the plant a whole answer |
| **Each chunk says how far the answer has come, as a place in the plant's log** | Chosen. The plant keeps nothing. It sends the rest, and the news in the lanes that were done, from a new snapshot |

*The first version failed on long notes.* It marked only the end of each batch, and cut chunks at 1 MiB of runs. A link that broke every 200 kB
never got that far, which the old byte-by-byte resumption had handled. An end-to-end test showed it. Now every chunk has a mark, chunks are cut by their
encoded size, and one run that is longer goes in fragments that are named by their hash.

Shorter answers also exposed a neighbour. A tablet that follows everything, and is stopped each time that 40% of a compact answer's bytes have
come, never finished one shift. It now keeps the start of a long suffix on its disk too.

Since the plant keeps no answer, it can stop making one whenever the link is full. So the limit of 64 long answers went away with the spool.

## The first contact

10,000 lanes with nothing missing cost 530 kB of locators, and now cost 3.7 kB in one round trip.

| option | why not, or why |
| --- | --- |
| A short hash for each lane | 8 bytes each is 80 kB, and fewer would let a difference pass |
| Each lane's count of entries, from the index | Two lanes can have equal counts and different entries, so hashes are still needed, and in a third round |
| An IBLT of heads | It needs a guess at the difference, and the plant must find every head all the same |
| **A sum for each 32 lanes, then the plant's hashes for the groups that differ** | Chosen. A moved lane costs 256 bytes and its locator, and there are never more than two rounds |

A reference tablet holds something in only 20 of its lanes, and all of those have moved. So up to 64 held lanes still get locators at once, and it pays
no extra round trip.

**Left as it was.** A tablet that holds most of a very long lane, at a plant with no token for it, makes that plant load the whole lane in one step.

## Three faults that the simulator found

All were older than this work, and showed once a plant had to learn of runs that only a tablet has. Lanes that came from one peer during a fetch from
another were taken for that fetch's own. A locator that was kept to be stated again could be stale. And a connected tablet told its plant of lanes
from elsewhere only when that plant next had news. A fetch now knows its own answer by the suffix's id.
