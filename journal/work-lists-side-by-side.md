# Work lists: the plant, the link and the tablet side by side

**Problem.** In the reference shift change, the slowest hundredth of tablets took 2 s to read their lists. The records of that run showed a straight line: 75 ms, and then
about 2.6 µs for each entry, where the link needs 0.36. The slope differed more by plant (1.9 to 3.9) than by the tablets' machine (2.1 to 3.1), so I began at the plant.

**The rig.** `work_lists`, and a throwaway program that made and took in the same answers in one process. The machine's load was 45 to 190 on 32 cores, and it has no
counters of instructions. Equal work differed by a fifth from run to run. So small gains below are read from profiles, and only large ones from the clock.

## The plant

A late list's cost is mostly a few busy lanes. Their blocks were kept, but a small plant meets a lane of middling rank only once in minutes, so it nearly always made them while the
tablet waited. And lanes went by name, each only once it was whole. A tablet could sit idle, and then get 60,000 entries at once.

| change | what it gained |
| --- | --- |
| Blocks are made as a lane grows | With all blocks ready, the costliest of 12 late answers fell from 249 ms to 120, and the mean from 103 to 89 under a heavier load. In one process, at one load, they fell from 170 to 105 and from 84 to 74 |
| Ready lanes go first, and kept blocks are sent at once | Not measured alone. The tablet's costliest lanes are now the plant's cheapest, so the two overlap |
| A nearly wanted block goes whole also when the tablet shows a token | Not measured. The rig's tablets have no token for their lanes and real ones do, so each of those had had the first block of every busy lane made for it alone |

Together with the tablet's changes up to the lasting threads, and an hour's other work on imports and orders, these took a small fleet's median catch-up from 475 ms to 311, in two runs side by side (2 plants, 40 tablets,
1,500 orders a second, `--zipf 1.0 --shared-parts 20`). The plants' processor time was 35 s before and 33 s after, so making blocks ahead cost nothing that showed.

To find busy lanes, a plant samples one in 128 of the parts of ticks. A counter for each part would take memory for a million of them. Only the newest four blocks are made,
and only the runs after the last block are looked up. Otherwise a restart would encode years of history, and each sample would cost the whole lane.

*Wrong guess: ready blocks would halve the mean.* They removed the worst cases and little else. What is left is flat. Of a prepared late answer, 57% is reading and proving some
thousands of ticks and some hundreds of shifts' runs, 26% is encoding, and 8% is the index.

| not built | why |
| --- | --- |
| Mapping the log | `pread` is a tenth to a seventh of an answer. A bad sector would become a signal that stops the plant, where it is now an error that a peer mends |
| Keeping the ends of lanes encoded too | They would be encoded again several times for each block. I estimate 3% of a core at every plant, to save 25 ms six times a minute at most plants |
| Sending stored frames as they are | It is the one design that I see reaching 15 and 50 ms. It needs a second decoder, and I expect it to send over twice the bytes, which are the whole wait on a slow link |

## Sparse lists

For a list of every twentieth part, half of the time went to Merkle trees: two million hashes of 37 or 65 bytes, on which the library spent about as long in buffering as in hashing.
Each level of a tree is now hashed sixteen nodes at a time, and single short hashes skip the buffer. With a quicker walk for paths, an answer went from 739 ms to 442, or from 68,000
entries a second to 113,000. Hashing only the runs sixteen at a time had gained nothing that I could see.

That is still short of 200,000. Reading and decompressing the frames alone takes 2.4 µs of the 5 that an entry may have. A list with one run in each frame pays for a whole frame, so no
tuning serves every shape at that rate. Only stored trees and smaller frames would.

## The tablet

The next run of the reference fleet had the plant's changes, among many others. Its slope was 1.4 µs an entry, and its slowest tablets were on the slowest machines, whose other cores were idle.
So the rest is the tablet's serial work.

| change | what it gained, of a late answer |
| --- | --- |
| No checking thread waits for its turn to add a pack | Taking the chunks in, by the clock: 148 to 165 ms before, and 115 after |
| The threads last as long as the answer | Not measured alone. Each batch had started three threads with new compressors, and ended with all waiting for the slowest |
| Enrolments are checked from a table of the root's key | From 6.4% of the work to about 5% |
| A long new lane is not sorted to compare it with the few runs that are held | Admitting went from 9% of the work to 7%, all of it after the last chunk |
| The log's records are written and synced while the answer arrives | Not measured alone. About half of the 45 ms after the last chunk had been waiting for the disk |
| Long buffers get their room at once | Not measured alone. Page faults were a seventh of a tablet's work on the fleet's machines, mostly while copying |

In all, a whole late sync on four loaded cores went from 300 ms, before the last two rows, to about 200. The load had also fallen, so that overstates them. **The tablet's processor time hardly fell**:
it is still about 240 ms on the loaded machine, spread over hashing, signatures, parsing and compressing.

Results are taken from the threads in order, and only when eight are pending or the answer has ended. Taking them as soon as they were ready would have made the order of
disk writes depend on the threads, and a seed of the simulator would no longer replay.

| zstd level for what the tablet stores | 1 (kept) | -1 | -3 | -8 |
| --- | --- | --- | --- | --- |
| A late list in its log, kB | 4,145 | 4,124 | 4,653 | 6,233 |

Level -1 saved 2% of the tablet's work. It has no entropy coding, which I expect to cost lists with long notes far more than that, so it is not used.

*Wrong guess: the load explains much of the miss.* At the end, with a load of 12 to 29, an early answer still took the plant 30 ms and a late one 93, and the sparse list
gave 94,000 entries a second. Only the waits fell, to 45 ms for a whole early sync and 163 ms for a late one. The same early answer takes about 21 ms in one process, and I did not find out why a real
plant needs more.

## Round trips

A new list is asked for with the hello, and comes down while the shift goes up. Two waits are left. The hello waits for the seal, since it must name the tablet's true tip. And a last
short request states the tablet's own lanes again, so that the next sync has nothing to say. In the fleet's records a shift is saved after 60 to 100 ms, which includes the seal, and the line
through the lists' times starts about 25 ms later. Asking before the seal would need a hello that promises further offers, so I left both.
