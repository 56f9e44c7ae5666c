# Ten times the budget

**Problem.** In [the first aged run](years-of-age.md#measurements), at 48 MiB, receipts had a p99 of 135 ms against 32 with no archive, and the last tenth's were 1.4 times the second's.

## What was changed

The changes were not timed one by one.

| finding | change |
| --- | --- |
| Each look-up of a part or a plan asked every directory, and those grow in number. Their searches seemed to be a fifth of the ticks' time. | An era remembers what it has found, and has one bitmap for each 4,096 serials of all name sets. Ticks, imports and reads then spent 3% of a plant's time on the archive. Plans were 1.3 of those 3, and followed. |
| With one order in a hundred on a retired part, many ticks were cold at the other plants. All their orders waited for that fetch. | A plant names such a part to the others as its order comes, and all fetch at once. |
| Late eras ranked with ticks. | They are a little nicer, until the store is past its budget. |
| Lanes stayed in memory for as long as the log, which is three shift changes at 8 GiB. A run at 1 GiB reached 1.34 GiB as it began to drop. | A lane goes after 512 MiB of log without a use. The archive's cache in memory was halved, since parts come back at random. |
| An era mostly ends amid a shift's photos, and plants left the rest in the archive for a writer that had them. The archive was 1.4 times the log. | They leave only what eras have passed over. It is now 1.02 times. |

## A shift change while eras are made

Each pair ran side by side on a machine of 32 cores that did nothing else. These are p99s in milliseconds, with no archive and then with two in local folders. Its host was busy in each budget's first pair.

```sh
twinlaw fleet --plant-cores 2 --sites 2 --thorough-plants 0 --order-rate 4000 --tablets 25 --duration-s 5 --gap-s 2 --shifts 10 --new-parts --parts 30000 --disk-budget 8GiB
```

| budget | catch-up | receipts | holds |
| --- | --- | --- | --- |
| 8 GiB: 5 eras, and no drop | 104 to 135, 104 to 113, 90 to 102 | 34 to 36, 33 to 34, 31 to 32 | 26 to 32, 25 to 26, 24 to 24 |
| 64 MiB: about 56 eras, with drops | 147 to 143, 94 to 102, 90 to 135 | 50 to 52, 30 to 35, 32 to 36 | 44 to 47, 24 to 29, 25 to 26 |

Each of the three plants that make eras takes 0.2 of a core and 320 MiB more at 8 GiB, and 0.4 of a core at 64 MiB.

## Long runs

These are single runs of four plants at two sites. They shared 18 cores with other work, under a load of 50 to 120, so their times mostly show that load.

```sh
common='--sites 2 --thorough-plants 0 --new-parts --patience-s 400'
twinlaw fleet $common --order-rate 4000 --tablets 100 --duration-s 20 --gap-s 5 --shifts 20 --disk-budget 64MiB
twinlaw fleet $common --order-rate 1000 --tablets 8 --duration-s 7 --gap-s 3 --shifts 124 --parts 20000 \
    --file-rows --notes 200 --photos 70 --photo-bytes 300000 --disk-budget 2GiB --one-archive
```

| | reference shape, 64 MiB | nearly all bytes in photos, 2 GiB |
| --- | --- | --- |
| Log written; eras | 595 MiB, 9.3 times; 69 | 20.3 GiB, 10.2 times; 566 |
| Catch-up in the second and last tenth | 2.36 s and 311 ms | 1.25 and 1.31 s |
| Receipts, likewise | 193 and 80 ms | 34 and 39 ms |
| The worst tenth | The second | The seventh, under a load of 120: 15 s and 2.3 s |
| Memory in the second and last tenth; its peak | 717 and 955 MiB; 1,009 MiB | 662 and 837 MiB; 837 MiB |
| A plant's processor time for a shift change, in the second and last tenth | 22 and 23 s, and up to 27.5 between | 9.8 and 12.7 s, as eras caught up |
| A plant's disk at most | 191 MiB | 1.86 GiB in the first half, and 4.69 GiB after that load |
| A wiped plant is ready | 6.9 s | 11.5 s |

**Both went past their budgets,** since eras were short of processor time. Memory rose by 1.33 and 1.26 times, against a limit of 1.2. In the first run it was level from the fifth tenth on.

**Ten times 4 GiB was not reached.** A try at 28 MB a second was stopped at 6 GB, since eras managed only 11 MB a second on that machine. They made up to 25 in the run above, which is ten times the reference fleet's peak.
A writer begins no era until its own round has compared the log with the last attested one, and that round also checks a drop. To part those two is the next step. No run has filled a budget of 8 GiB.

## What still grows

- **A part that never retires** gains a page with each era that has some of it. [10,000 pages](old-archives.md) took 5 s to read, so an order a day for 40 years comes to about 8 s for a first read or order.
  A part that is in each of 15 million eras could only be held.
- **A listing by status alone** still reads archived parts until its page is full: 64,000 took 14 s.
- **The manifest** gains 8 bytes for each life of a plant whose ticks were adopted.
