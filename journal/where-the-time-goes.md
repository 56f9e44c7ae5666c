# Where the time goes at full size

## The questions

One machine holds six plants of two cores, for a minute, with its archives in local folders. So it cannot answer these:

1. On the reference shift, what do 40 small machines spend their time on, and which of them end the slowest shifts and holds?
2. Does the working day collapse at full size as it does with six plants, and what gives way first: the cores, the disk, the links or the S3 servers?

Each plant reads every era back from both archives and passes every photo on, so both costs depend on the number of plants. The smallest fleet that answers the
questions is therefore the reference one: 40 machines of two cores, 18 of four for the tablets, and on the working day two for the S3 servers.

## The runs

Each is one run, on one set of machines, of `137c46c5` with the new generator. Its nodes do the work of `cb3e7c20`'s. The two took 135 core-hours, and a first set of machines that lacked the build took 6.
The whole reports, with a row for each plant, are [the reference shift's](reports/full-size-reference-shift.txt) and [the working day's](reports/full-size-working-day.txt).

```sh
twinlaw fleet plan --hosts hosts.txt --output plan.json --reference --thorough-plants 0 --seed 5301
twinlaw fleet plan --hosts hosts.txt --output plan.json --reference --thorough-plants 0 --seed 5302 --working-day --overtime-s 120 \
    --archive 's3://twinlaw/a?settings=ONE' --archive 's3://twinlaw/b?settings=TWO'
```

- A plant's machine also ran its generator and a network tunnel. It hashed 1.05 to 1.76 GB/s on a core, and wrote 241 to 430 MB/s to its disk of 8 GiB. Clocks were set before each run.
- **This was a slow set:** 16 of the 40 machines lost over 10% of their time to their hosts, and the worst lost 33%. Earlier sets gave half of these p99s.
- The archives were two SeaweedFS servers with 8 cores and no cap on their links, one at the largest plant's site and one 65 ms from it. The earlier history was in eras before the start.
- Every answer of the reference shift was checked, and was right. **The working day collapsed, so nothing of it was read back.** It stopped at 720 s with 40% of the orders, 740 of 3,000 syncs and 47% of the sightings still open.
  Those count as ending then, so its times are lower bounds. We also profiled two of its plants for 10 s, at about second 160.

## The table

| | limit | reference shift: median | 90% | 99% | last | working day: median | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A shift is saved, with its photos | 20 ms; 0.24 s | 63 ms | 127 ms | 242 ms | 803 ms | 4.5 s | 197 s | 361 s | 403 s |
| It shows at half of the plants | | 164 ms | 225 ms | 352 ms | 901 ms | 6.2 s | 285 s | 369 s | 411 s |
| It shows at 90% of them | | 221 ms | 319 ms | 541 ms | 967 ms | 71 s | 361 s | 403 s | 419 s |
| It shows at the last | 0.14 s; 0.18 s | 287 ms | 459 ms | 819 ms | 2.2 s | 147 s | 377 s | 419 s | 428 s |
| The work list is readable | | 172 ms | 336 ms | 655 ms | 2.1 s | 9.2 s | 247 s | 369 s | 428 s |
| **The tablet has caught up** | 0.2 s | 295 ms | 483 ms | **901 ms** | 2.2 s | 147 s | 377 s | **419 s** | 428 s |
| A photo is at two sites | 0.26 s | | | | | 19 s | 327 s | 411 s | 621 s |
| An order has its receipt | 31 ms | 47 ms | 80 ms | 201 ms | 4.9 s | 14 s | 361 s | 638 s | 721 s |
| A release has its receipt | 211 ms | 225 ms | 287 ms | 483 ms | 2.4 s | 176 s | 461 s | 671 s | 721 s |
| A hold shows at the last plant | 106 ms | 205 ms | 442 ms | 983 ms | 1.8 s | 155 s | 386 s | refused | refused |

The reference shift's p99 for catch-up is 4.5 times its limit, and its median is 1.5 times. Without the 16 robbed machines, the p99s are 639 ms for catch-up, 180 for receipts and 483 for holds.

| over the 600 s: least, median and most of 40 plants | reference shift | working day |
| --- | --- | --- |
| Cores that the plant computes on | 0.48, 0.56, 0.76 | 1.09, 1.20, 1.25 |
| Cores for the tunnel, the kernel and the generator | 0.18, 0.27, 0.37 | 0.33, 0.49, 0.55 |
| Cores stolen | 0, 0.19, 0.66 | 0.10, 0.19, 0.53 |
| Cores idle | 0.53, 0.94, 1.26 | 0.02, 0.09, 0.30 |
| Threads that wait for a core | 0.21, 0.48, 1.09 | 3.3, 6.1, 7.7 |
| Threads on disk | 0.13, 0.23, 0.33 | 0.05, 0.10, 0.20 |
| Sent to peers, GiB | 0.17, 1.45, 4.1 | 4.2, 8.5, 25 |
| Made dirty in the page cache, GiB | 23, 35, 49 | 6.5, 13, 18 |
| Median cores: urgent jobs, which are mostly ticks; the state machine; sockets and the API | 0.23; 0.15; 0.09 | 0.24; 0.28; 0.15 |
| Importing, committing and serving shifts | 0.06 | 0.23 |
| Eras and drops; fetching from the archives | | 0.08; 0.07 |

### How the limits are counted

- **Saved:** 165 kB at 200 Mbit/s take 7 ms, checking 50,000 values at 137 ns takes 7, and a handshake and a sync take about 6. On the working day, 5.2 MB take 0.21 s and file rows take 21 ms. The photos then need 40 ms and half a round trip to reach a second site.
- **At the last plant:** saving the values, 105 ms to the farthest site, and a check at its hub and at a mate.
- **Catch-up, receipts, releases and holds** have the report's floors, which are inferred. The last two are the longest round trip and half of it.
- **The working day's rates fit the hardware, but for the disk's size.** A plant gets about 28 MB/s, which is 22% of its link, 9% of its disk's rate and 0.02 of a core for hashing. But 17 GB do not fit in 8 GiB, so eras must carry 28 MB/s, or the disk is full after 250 s.

### Who was last, and why

On the reference shift, six plants ended 53% of the slowest tenth of the shifts and 83% of the holds. While those requests were open, **57 to 66% of each one's time was stolen,** and its cores were full. None of them was the largest plant.

On the working day, three plants at the two sites 90 ms from the largest ended 88% of the slowest shifts. Their cores were full, and their disks had filled.

| the working day, second | catch-up, median | receipts, median | a median plant's idle cores | its log in no era, GB | its disk at the end, GiB |
| --- | --- | --- | --- | --- | --- |
| 0 to 20 | 3.0 s | 0.20 s | 0.33 | 0.1 | 1.3 |
| 60 to 120 | 16 s | 0.43 s | 0.11 | 1.7 | 3.5 |
| 180 to 240 | 55 s | 0.62 s | 0.08 | 4.5 | 6.2 |
| 300 to 360 | never | 2.6 s | 0.06 | 6.9 | 7.6 |
| 360 to 420 | never | most never | 0.02 | 7.0 | 7.7 |

The two medians are of each stretch's first ten seconds.

## The bottlenecks, in order

1. **Eras carry almost nothing, and photos then fill the disk.** In 600 s the fleet archived 41 MB, while 17 GB were due. The first disk was full at 274 s, and 34 of 40 by 432 s. Even with no load, eras took 656 s for the earlier history's 774 MB.
   That is 160,000 entries a second, and the reference shift brings 268,000. So eras would fall behind with no photos and with idle cores.
2. **The cores are full from the first seconds, before any drop matters.** In the first 20 s a median plant computed on 0.94 of a core, where the reference shift takes 0.56, and the tunnel and kernel took 0.48. Eras had only 0.07, and fetches none.
   The largest plant had 0.09 idle and six threads waiting. It answered 2% of its orders within a second, and 29% at all. These runs do not split that load among photos, file rows and connected tablets.
3. **Each plant reads the archives for itself.** The two servers sent 176 GB in 600 s, though each held only 2.3 GB. The status of each plant that we asked said that it had been reading the archive for 80 to 146 s, and by second 360 a median plant had dropped only 134 MB.
   The servers had 2.8 cores or more idle, but we did not test whether their 1.6 Gbit/s was their links' limit. If eras kept up, reading each back at 40 plants would take 9 Gbit/s from each server.
4. **Dropped parts are dear.** Once the largest plant had dropped most of the earlier history, fetching took 0.16 to 0.48 of a core there. With six plants on one machine it takes 0.36 to 0.52 at each, and is the largest new cost.
5. **A backlog costs the state machine more.** It rose from 0.21 to 0.41 of a core after the disks were full, while one plant's shelf held 38,000 suffixes. Memory reached 3.3 GiB.
6. **On the reference shift the tail is the stolen machines',** with half of a median plant's cores idle. Ticks, the state machine and sockets take 0.47 of a plant's 0.56, and shifts only 0.06.

## On one machine

One generator, of `dbf32ec1`, ran both builds in turn on 32 quiet cores, with a new seed for each pair. Every answer was right. The two builds do the same work, so the columns show how much runs differ.

| p99 | twin, `cb3e7c20` | twin, `dbf32ec1` | working day, `cb3e7c20` | working day, `dbf32ec1` |
| --- | --- | --- | --- | --- |
| Catch-up, ms | 131, 131, 117 | 160, 119, 117 | 1,769, 1,278, 2,556 | 1,081, 1,409, 1,376 |
| Saved, ms | 54, 60, 49 | 55, 61, 52 | 1,606, 623, 2,097 | 672, 803, 786 |
| Receipts, ms | 34, 38, 30 | 39, 38, 29 | 3,932, 418, 1,737 | 557, 999, 1,638 |
| Releases, ms | 52, 57, 46 | 59, 57, 46 | 4,588, 483, 2,032 | 655, 1,245, 2,425 |
| Holds, ms | 30, 36, 28 | 41, 39, 26 | 1,016, 672, 590 | 451, 688, 901 |
| Photos at two sites, s | | | cannot be asked | 2.6, 3.5, 3.7 |
| Orders refused, % | 0, 0, 0 | 0, 0, 0 | 2.1, 0, 1.5 | 0.08, 0.7, 1.1 |
| Peak memory, GiB | 0.36, 0.36, 0.36 | 0.36, 0.36, 0.36 | 1.9, 1.5, 1.4 | 1.3, 1.5, 1.6 |
| Peak disk over the budget | | | 6.7, 6.6, 6.7 | 6.7, 6.7, 6.8 |
| Lag of eras, s | | | 83, 54, 56 | 56, 56, 57 |
| The largest plant's cores | 0.99, 1.06, 0.93 | 1.14, 1.00, 0.93 | 1.90, 1.93, 1.93 | 1.88, 1.93, 1.90 |

The same command had given receipts of 78 s on a busy machine. On a quiet one it is only at the edge of collapse, since a minute is too short to fill a disk, and loopback is nearly free.
So a gain in its times may be noise, and meeting its times does not show that the reference fleet will. Its lag of eras, its peak disk and its cores are steady, and say more.

## How the generator measures, and what else we considered

- **Photos are timed by `POST /v1/held-photos`,** which looks only at the node's own disk. `GET /v1/photo` fetches what it is asked for, so it would cause what it measures. A tablet's `unsent` speaks of one plant, and a plant's `photos_missing` names no photo.
- **A collapsed run is filled in by the report.** Whatever the plan has and the records lack lasts until its host stopped. A record for each abandoned request would have been lost with a host that fails in any other way.
- **Plants are sampled from `/proc`,** since a plant in trouble answers late.
- **`--prepared` with a budget waited in vain** because the folder was prepared with no archives. Its copies were restored plants with empty archives, which must not become ready. The archives are now prepared and copied too.

## Wrong guesses and mistakes

- We expected drops to end the working day, as they do with six plants. At full size the fleet was far behind before most plants had dropped anything.
- We took a process's `write_bytes` for what its disk gets. The largest plant's count for the reference shift was 35 GB, and its disk got at most 12.
- The generator's journal shared the plant's disk, so a full disk would have ended the run early. We moved it for this run, and the generator now goes on without it.
- A plant is watched by at most 128 waiting reads for holds and 128 for shifts. In a collapse they take turns, which adds to those times.
- A plant's status gave 1,094 MB as used while its log was 2,986 MB. That figure seems to stand still while the plant reads the archive, so the report measures the folder itself.

## After the first redesigns

These are `fc79213a`'s runs of the same six plants, with eras in one pass, photos outside the log, cheap drops and cheaper rows, values and orders. It does not have one writer of eras, or sick plants.
The plain twin and the working day took turns on 32 quiet cores. `cb3e7c20` did not run beside them, so the earlier table is from another machine of the same kind.

| p99 | seed 7101 | 7102 | 7103 |
| --- | --- | --- | --- |
| Catch-up, ms | 1,030 | 885 | 1,080 |
| The shift shows at every plant, ms | 385 | 328 | 385 |
| Saved, ms | 606 | 467 | 475 |
| Receipts, ms | 135 | 102 | 164 |
| Lag of eras, s | 16 | 14 | 20 |

The collapse is gone, and the disk stays within its budget. A shift now shows everywhere before its photos are saved, and the work list sets the tail.
Whoever ended the slowest shifts mostly had full cores: about 0.5 for urgent jobs, and 0.5 to 0.6 for late eras at a signer. So the next gains are cheaper orders on dropped parts, cheaper lists, and cheaper eras.

On the machine that also compiled, timings were two to four times too long, and some fleets seemed to collapse. Low priority for the compilers did nothing, since the kernel grouped processes by their shells.

## The later runs on one machine

Each build took turns with `cb3e7c20` on 32 quiet cores, with the later build's generator and a new seed for each pair. Each cell has the three runs in order.

| p99 | `cb3e7c20`, seeds 7201–3 | `25543236` | `cb3e7c20`, seeds 7301–3 | `a3b62611` |
| --- | --- | --- | --- | --- |
| Catch-up, s | 1.87, 1.54, 1.0 | 1.41, 1.44, 0.98 | 1.41, 1.31, 1.44 | 0.57, 0.61, 0.64 |
| Saved, ms | 1,280, 920, 740 | 541, 475, 434 | 1,030, 705, 868 | 336, 369, 344 |
| Receipts, ms | 17,300, 4,700, 460 | 254, 102, 96 | 1,410, 1,080, 1,250 | 80, 86, 100 |
| Releases, ms | 22,500, 5,600, 560 | 328, 156, 152 | 1,700, 1,510, 1,670 | 113, 119, 131 |
| Holds, ms | 967, 688, 393 | 242, 104, 113 | 1,380, 901, 516 | 72, 98, 102 |
| Orders refused | 20,795, 8,690, 346 | 0, 0, 0 | 2,646, 1,844, 1,815 | 0, 0, 0 |
| Peak memory, MiB | 1,950, 1,640, 1,330 | 998 to 1,021 | 1,270, 1,420, 1,530 | 697, 723, 745 |
| Lag of eras, s | 115, 68, 58 | 20, 6, 6 | 56, 56, 58 | 2, 2, 4 |

The first three runs of the left half lost time to their host, and `cb3e7c20`'s first ran out of time before its checks. Every other run read all of its answers back, and they were right.
`25543236` added one writer of eras and sick plants. `a3b62611` added [cheaper eras](cheaper-eras.md), [cheaper dropped lanes](dropped-lanes.md) and photos that are fetched ahead, and those pages have what each gained by itself.
Six plants now meet each target but the saving, whose floor is about 230 ms. [Forty plants do not](working-day-at-full-size.md), so this run is no evidence for them.
