# Earlier figures

The manual once had five pages of figures, from eight commits and from machines under very different loads. A reader could not tell which were still true. It now gives only
what was [measured again at one commit](../contributing/benchmarks.md). The rest is here, as it was written then, so "now" and "today" below mean `070532d` or earlier, and about `6f8fe24` for whole work lists. The commands still run.

## One node


### Import

```sh
cargo build --release -p twinlaw -p twinlaw-fleet --bins --example plant_import
target/release/examples/plant_import tablets 10 FOLDER --cores 2 --other-cores 8-31
```

The arguments are a load and its size in millions of entries. Every node is a `twinlaw serve` process, linked by TLS on
loopback. The receiving plant is held to `--cores`, and checks and syncs all that it ever does. The clock stops when it
reads back a part. Then each shift's first and last parts are compared with what was measured, value by value, or 500
parts of a history with the sender's readings.

These figures are from a quiet 32-core machine (AMD EPYC, virtual). Each is a median with its range, of three runs unless it says otherwise.

#### On one core

Version 0.1.0 (`aabd7c5`) and `a6dd59e` ran in turn. The rates are in millions of patches a second.

| load | what comes | `aabd7c5` | `a6dd59e` | ratio | target, goal |
| --- | --- | --- | --- | --- | --- |
| `tablets 10`, six runs | 200 tablets connect, and each hands over 125 patches on each of 400 new parts | 6.66 (5.99 to 6.77) | **6.05** (4.67 to 6.53) | 0.91 | 2.42, 4.84 |
| `scattered 3` | Each patch is on another part, with an earlier entry as parent | 0.615 (0.569 to 0.626) | **0.596** (0.589 to 0.609) | 0.97 | |

The ranges overlap, but `tablets 10` was slower at `a6dd59e` in each of the three rounds of two runs, so a loss of some percent is likely.
Its slowest run missed the goal, in a round in which the machine's host was busy. The target and the goal are once and twice the
fastest of the other systems below.

Two larger loads were last measured before version 0.1.0:

| load | what comes | million patches a second | target, goal |
| --- | --- | --- | --- |
| `shifts 20` | The same shifts as `tablets`, but from another plant, on parts with an earlier entry | 6.63 (6.16 to 7.23) | 2.42, 4.84 |
| `scattered 30` | Ten times as much as `scattered 3` | 0.664 (0.602 to 0.675) | 0.25, 0.6 |

**Scattered patches have nothing to spare against their goal.** Under a load average of 65, `scattered 10` once gave 0.48 to 0.55.
The largest costs are SHA-256 and cache misses in the index: such a patch needs an id, a leaf, a node of the seal's tree and a
row to itself.

The other systems ran on the same core, in turn with a build from before version 0.1.0. In those runs, `tablets 10` gave 5.87 (5.44 to 6.32).

| system | million patches a second | `tablets` is faster by |
| --- | --- | --- |
| Loro 1.17.1: a snapshot for each part | 2.42 (1.88 to 2.67) | 2.4 times |
| The same, once its values are decoded | 1.25 | 4.7 times |
| Yrs 0.28.2: one document, version 2 updates | 2.13 (1.53 to 2.21) | 2.8 times |
| SQLite 3.55.0: a clustered table | 1.33 (1.12 to 1.65) | 4.4 times |

Each imported 20 shifts of the same shape nine times, with an fsync after each shift, and every value was checked
afterwards. Loro and Yrs have no storage, so their updates were appended to a log with an index. None had a socket or a
signature to deal with. [The benchmark](other-systems.md) has since replaced that harness.

#### An empty plant on two cores

These were last measured before version 0.1.0. The baseline is `ed41364`. Its log has another layout, so to time it, copy `crates/fleet`
from `aabd7c5` into its tree and build the example there.

| load | orders in a tick | seconds | `ed41364` | target, goal |
| --- | --- | --- | --- | --- |
| `history 20` | hundreds | 3.2 (3.1 to 3.8) | 5.4 (5.3 to 6.4) | |
| `history 100` | hundreds | **16.8** (14.7 to 17.8) | not run | 300, 60 |
| `live-history 4` | two | 5.0 (4.9 to 5.5) | 8.7 (8.7 to 9.8) | |
| `live-history 100` | two | **53.0** (48.7 to 57.2) | not run | 300, 60 |

A part has 90 patches and 5 orders. The plant ends with 60 to 90 MiB of memory, and 15 bytes of disk an entry, or 22 with
small ticks. At 1 Gbit/s, the link alone would take up to 20 s for the larger of these.

**Small ticks, which live plants make, are the slow case.** They have 2.5 million seals, and checking signatures is the largest
cost. A processor without AVX-512 IFMA takes about half as long again for each.

`live-history 100` and `scattered 30` are from `96c9595`, under a load average of 13 to 32. The other rows are from a commit before that, which
was not noted. `history 100` ran beside another load, on cores of its own, and `history 20` beside `live-history 4`.

### Recalls

These are on one plant with 100 million entries over a million parts, on a 32-core AMD EPYC whose load average from other work
was 20 to 85. The commands are those of [experiments/recalls/measure.py](../experiments/recalls/measure.py).

| figure | limit | measured | command |
| --- | --- | --- | --- |
| A listing's first page, for nine filters | | 4 to 25 ms | `listings`, one run |
| Making the catalogue from nothing, once for a folder | | 72 s of CPU | `listings`, one run |
| From a late failure's being saved until a subscriber hears of the escape: the longest of 20 | 1 s | 0.10 to 0.31 s | `feed`, three times in one run |
| That subscriber's share of the plant's CPU | | 6% | `share DIR 40`, one run |
| How much longer a flat-out import on two cores takes with a subscriber | 10% | 3.5% in the median pair, and 3% between the fastest runs. Single pairs: −20% to 33%. | `pairs`, ten pairs |

`feed` and `share` ran beside `twinlaw fleet --plants 1 --tablets 400 --idle-tablets 1 --parts 1000000 --order-rate 4000 --duration-s 80`,
which changes 6,500 lanes a second. `pairs` ran `plant_import --cores A,B --held-millions 100 tablets 20`. The folders of
these three were in memory, so no disk hid the cost.

**During a flat-out import, an escape takes longer than a second.** That import changes 110,000 lanes a second, and the feed can
judge about 40,000. It [stands back](../spec/api.md#the-feed), and catches up afterwards.

With busy lanes, in `twinlaw fleet --plants 1 --tablets 100 --idle-tablets 1 --parts 20000 --zipf 1.1 --order-rate 4000 --duration-s 60`,
the longest of 90 escapes took 0.11 to 0.79 s (`feed DIR 90`, four runs, at load averages up to 500). Meanwhile 200 readings a second,
of parts picked as the orders pick them, had a median of 2 to 6 ms (`read DIR 20000 1.1 200 50`).

### How costs grow

These ran on a 32-core machine that was overloaded by other work, once each. So they are seconds of processor time, and
show only how a cost grows. The clock's tick is 0.01 s.

`experiments/growth/growth.py target/release/twinlaw` uses one tablet and one plant, through commands unless it says HTTP.

| small, then ten times that | 100,000 patches on one part | a patch on each of 10,000 parts | 500 flags, disposed of in one order | one order over 500 parts | 500 orders on one part |
| --- | --- | --- | --- | --- | --- |
| record | 0.29, 2.75 | 0.12, 1.09 | 0.00, 0.02 | | |
| restart the tablet | 0.06, 0.16 | 0.09, 0.50 | 0.04, 0.04 | | |
| sync | 0.05, 0.06 | 0.05, 0.08 | 0.01, 0.00 | | |
| order, HTTP | | | 0.01, 0.15 | 0.02, 0.18 | 0.53, 5.43 |
| restart the plant | 0.04, 0.08 | 0.05, 0.18 | 0.04, 0.05 | 0.04, 0.06 | 0.05, 0.11 |
| first reading of a part, HTTP | 0.04, 0.45 | 0.01, 0.00 | 0.01, 0.02 | 0.00, 0.00 | 0.00, 0.05 |
| its trail, HTTP | 0.11, 1.31 | 0.00, 0.00 | 0.01, 0.01 | 0.00, 0.00 | 0.00, 0.03 |
| its trail | 0.34, 3.81 | 0.00, 0.01 | 0.01, 0.07 | 0.00, 0.01 | 0.02, 0.06 |
| export | 0.02, 0.15 | 0.00, 0.01 | 0.01, 0.02 | 0.01, 0.01 | 0.00, 0.02 |
| replay | 0.07, 0.58 | 0.03, 0.02 | 0.03, 0.12 | 0.01, 0.02 | 0.06, 0.12 |
| verify | 0.02, 0.08 | 0.02, 0.34 | 0.01, 0.06 | 0.04, 0.32 | 0.04, 0.33 |

Whole runs of `twinlaw fleet --plants 2 --duration-s 10 --hold-probe-rate 0 --tablets 0`, with their set-up and checks, at
`--parts 20000 --order-rate 1000` and at a tenth of both:

| orders | smaller | larger | ratio |
| --- | --- | --- | --- |
| On cold parts, `--zipf 0` | 5.5 | 22.4 | 4.1 |
| On very busy parts, `--zipf 2` | 4.1 | 12.2 | 3.0 |

## As the fleet and its history grow


Each section names its build. Figures are from 32-core AMD EPYC virtual machines, with no delay between nodes. Every run with figures
passed its checks. A cell with a range is the median of three runs. `fleet_cost.py` is in
[experiments/growth](../experiments/growth/fleet_cost.py), and adds the plants' processor time to the report of `twinlaw fleet`.

### Against version 0.1.0

```sh
cargo build --release -p twinlaw
target/release/twinlaw fleet --plants 8 --tablets 100 --patches 50000 --order-rate 1000 --duration-s 20 --thorough-plants 0
```

Version 0.1.0 is `aabd7c5`. The two builds ran in turn on a machine that ran nothing else, each with its own `twinlaw fleet`.
A ratio below 1 is a gain. **Bold ratios are worse by more than the ranges.**

| figure | `aabd7c5` | `a6dd59e` | ratio |
| --- | --- | --- | --- |
| Catch-up, median, ms | 109 (109 to 111) | 79.9 (77.8 to 84.0) | 0.73 |
| Catch-up, p99, ms | 156 (156 to 160) | 135 (129 to 152) | 0.87 |
| Reconnect until saved, p99, ms | 60.4 (60.4 to 64.5) | 54.3 (53.2 to 57.3) | 0.90 |
| Order to receipt, median, ms | 5.63 (5.50 to 5.63) | 9.22 (9.22 to 9.73) | **1.64** |
| Order to receipt, p99, ms | 15.1 (15.1 to 15.4) | 18.4 (17.9 to 18.9) | **1.22** |
| Order to receipt, longest, ms | 28.7 (27.1 to 30.7) | 31.7 (31.2 to 43.0) | **1.10** |
| Hold readable at every plant, p99, ms | 26.1 (23.0 to 28.2) | 24.1 (23.6 to 26.1) | 0.92 |
| Reading of an ordinary part, p99, ms | 4.48 (3.97 to 4.61) | 5.12 (4.86 to 5.38) | **1.14** |
| Recovery after SIGKILL, slowest plant, ms | 116 (115 to 166) | 192 (167 to 197) | **1.66** |
| A plant's peak memory, MiB | 136 (132 to 138) | 137 (135 to 139) | 1.01 |
| The largest idle tablet, MiB | 13.5 (13.1 to 13.5) | 12.3 (11.5 to 12.3) | 0.91 |

Tablets catch up sooner, but receipts, readings and recovery take longer. Holds and a plant's memory differ by less than the ranges.
The likely cause of the slower receipts is that an order now [waits for others to share its tick](tempo.md), though these runs
do not isolate that.

The two builds count catch-up differently. `aabd7c5` leaves out the tablets that have over 100,000 entries to fetch. `a6dd59e` includes
them, and they are 11% of its tablets here.

Eight plants on one machine have no distance between them and no limit on their links, so this comparison says little about a large
fleet. See [the reference fleet](../docs/performance.md) for that, and [one node](#on-one-core) for the two builds' import rates.

### Through one shift change

```sh
cargo run --release -p twinlaw-fleet --example plant_growth -- /dev/shm/growth --reference --hold-parts 20000
```

The first call records what the reference fleet sends its largest plant, and needs about 12 GB. Each later call plays that into the
plant on one thread, with no sockets, HTTP or waiting for the disk. These are from `414845e`, at a load average of 40 to 100.

| share of a core | first minute | tenth minute |
| --- | --- | --- |
| 800 orders a second, with ticks and joins | 13.2% (12.9 to 13.5) | 18.8% (18.1 to 20.3) |
| Importing 250,000 patches and 3,200 orders a second | 10.7% (10.2 to 10.8) | 11.2% (10.9 to 12.0) |
| Serving one work list a second | 3.0% (2.8 to 3.1) | 9.2% (8.8 to 10.1) |
| All, with readings | 27% (26 to 28) | 40% (39 to 43) |
| Memory at its end, with the example's own, MiB | 348 (343 to 351) | 866 (866 to 868) |

**A hold on 20,000 parts** that are not in memory then takes 2.1 s (1.9 to 2.5) to load them, and 0.45 s (0.40 to 0.45) in its tick.
Other orders wait for the tick, and for 0.1 s more while its lanes are freed.

**A part with nearly 3,000 writers** gets three fifths of all orders with
`--plants 5 --tablets 3000 --patches 12500 --zipf 2 --order-rate 1000 --duration-s 120 --parts 100000`. In the second minute, at
`ea2cb8d`, an order takes 0.31 ms (0.28 to 0.32) on average, and the longest tick 77 ms (62 to 78).

### Three shift changes in a row

```sh
fleet_cost.py twinlaw --plants 1 --tablets 400 --order-rate 800 --duration-s 80 --shifts 3 --gap-s 20 --thorough-plants 0
```

One plant, not held to two cores, takes 250,000 patches and 800 orders a second, on 133,000 parts with earlier history. The
third shift change should be at most 20% slower than the first, and memory flat. **Processor time and memory miss that.**

| at `414845e` | first | second | third | third over first |
| --- | --- | --- | --- | --- |
| The plant's processor time, s | 78 (71 to 80) | 95 (94 to 99) | 105 (103 to 108) | **1.35** |
| Its peak memory, MiB | 302 (298 to 303) | 361 (350 to 373) | 432 (424 to 464) | **1.43** |
| Receipts, median, in the quietest run, ms | 2.0 | 2.0 | 2.1 | 1.05 |
| Receipts, p99, in that run, ms | 7.0 | 6.2 | 5.8 | 0.83 |
| Catch-up, p99, in that run, ms | 184 | 147 | none | |

The machine was shared, and the disks were in memory. The quietest run had a load average of 30 to 43. The other two overlapped, under
38 to 70, and in their worst shift changes receipts had a p99 of 46 and 114 ms, and catch-up 2.6 and 4.0 s.

Each shift change adds a tablet's run to every part, so the next work lists have that much more to fetch. Serving them is a third of the
plant's time in the third. The third has no catch-up figure, since by then every tablet has over 100,000 entries to fetch, and
that build's report left such tablets out.

Memory grows while the caches fill. They are bounded, at 1.1 GB for the scheduler's lanes and about 0.4 GB for the others.

### As plants are added

Every plant checks and stores all of the fleet's history, so its work grows with the whole fleet's rate of patches and ticks.
[The wait for a tick](tempo.md) grows with that rate of ticks, so that each tick carries more orders. The wait stops at 40 ms,
and past about 5,000 ticks a second a plant's cost grows with the fleet again.

A fleet of 200 plants needs more than one machine to give fair times. [The journal](cost-of-more-plants.md) has runs of
10 to 200 plants on one machine, from before [relays](../spec/protocol.md#sites-and-the-tree) and the present [heartbeats](../spec/protocol.md#heartbeats).

## Other shapes of shift change


These figures are from one 32-core AMD EPYC virtual machine, whose load average from other work was 13 to 100. Every answer
was checked.

### Each shape at two sizes

```sh
experiments/growth/shapes.py target/release/twinlaw 3
```

Each row is `twinlaw fleet --plants 2 --duration-s 10 --order-rate 100` with these flags, with no limit on the links. A cell
is the median of three runs, and the worst. Times are p99, in ms.

| shape | flags | catch-up | saved | receipt | plant, MiB | idle tablet, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| must reach | | 3,000 | 1,000 | 100 | 2,048 | 30 |
| one patch a part | `--one-patch-a-part --tablets 2 --patches 5000 --parts 20000` | 72 (74) | 36 (39) | 7 (9) | 30 (32) | 14 (14) |
| | `--one-patch-a-part --tablets 2 --patches 50000 --parts 200000` | 573 (590) | 242 (254) | 68 (74) | 123 (125) | 20 (20) |
| long notes and photos | `--tablets 4 --patches 500 --note-bytes 4000 --notes 40 --photos 5` | 31 (31) | 18 (20) | 8 (10) | 36 (38) | 7 (7) |
| | `--tablets 4 --patches 500 --note-bytes 4000 --notes 400 --photos 50` | 68 (98) | 25 (40) | 11 (11) | 71 (71) | 8 (8) |
| one shared assembly | `--patches 250 --tablets 30 --assembly-tablets 30` | 25 (29) | 19 (20) | 6 (11) | 34 (36) | 4 (4) |
| | `--patches 250 --tablets 300 --assembly-tablets 300` | 46 (57) | 25 (25) | 10 (10) | 87 (93) | 6 (6) |
| long work lists | `--tablets 2 --patches 500 --worklist-parts 2000 --parts 8000` | 160 (184) | 11 (14) | 6 (10) | 80 (80) | 7 (7) |
| | `--tablets 2 --patches 500 --worklist-parts 20000 --parts 80000` | 1,212 (1,245) | 18 (18) | 9 (13) | 160 (179) | 8 (9) |

A list of 20,000 parts has 2.1 million entries, so it comes at 1.7 million a second. Where a row has few tablets, its p99 is the
slowest of them.

### Connected tablets

```sh
experiments/growth/connected.sh target/release/twinlaw 2000 /var/tmp /dev/shm
```

Each tablet is a process that sends a patch a second for 10 s, to one of two plants that take 100 orders a second. The plants
are on a real disk. The tablets' folders are in memory, since one disk cannot stand in for thousands. Times are p99, in ms, and a cell is
the median and the worst.

| tablets | runs | a patch at every plant | receipt | plant, MiB | idle tablet, MiB |
| --- | --- | --- | --- | --- | --- |
| must reach | | 3,000 | 100 | 2,048 | 30 |
| 200 | 3 | 13 (24) | 19 (22) | 30 (31) | 2 |
| 2,000 | 5 | 279 (1,210) | **328 (467)** | 89 (90) | 2 |

**Receipts miss with 2,000 tablets.** Two of those runs were looked at second by second. Both were slow in the first second, when
every tablet's first pack brings an enrolment to check. After the next, one had no receipt over 19 ms, and the other rose again to 196 ms.
Memory is from the first three runs. A plant with 1,000 such tablets, and the patches of 1,000 more from the other plant, takes about one core.
It fetches from 48 tablets at a time, which by reckoning allows about 1,300 patches a second over links of 30 ms.

### Tablets with much to fetch

[What one sync costs](#a-whole-work-list) has the bytes and the processor time of a whole work list. To see how much of a slow
link a tablet uses, make a history with busy shared parts, and then time the syncs of 20 new tablets at 200 Mbit/s:

```sh
twinlaw fleet --plants 8 --tablets 200 --parts 80000 --zipf 0.95 --idle-tablets 60 --order-rate 3000 --duration-s 60 \
    --thorough-plants 0 --data DIR
experiments/growth/slow_link.py target/release/twinlaw DIR 200 20 50000
```

## Disk and memory

| figure | must reach | goal | measured |
| --- | --- | --- | --- |
| A reference patch, with indexes | 16 B | 10 B | 7.5 B |
| A hold with its receipt, two to a tick | 350 B | 200 B | 159 B |
| The same, alone in its tick | 350 B | 200 B | 225 B |
| A fleet's mix of orders, 1.1 to a tick | 350 B | 200 B | 322 to 329 B |
| The same at 300 orders a second, one to a tick | 350 B | 200 B | 340 B |
| The store's memory at 250 million entries | 2 GiB | 1 GiB | 66 MiB. The rest of a plant's is caches. |
| Opening that store | 10 s | 1 s | 35 ms |

These are from `cargo run --release -p twinlaw-store --example import -- SHAPE N`, with `shifts 250000000`,
`ticks-2 1000000` and `ticks-1 1000000`. The mix is from
`twinlaw fleet --plants 8 --tablets 0 --order-rate 800 --duration-s 90 --parts 20000 --hold-probe-rate 0`.

The reference fleet's earlier history takes about 1.5 GB, and after one shift change a plant has 3.5 GB. Orders fill the disk
first: at 4,000 a second, up to 5 GB an hour.

## Replaying an export

`cargo run --release -p twinlaw-runtime --example export_speed -- DIR` writes these, and the time is that of the whole command
`twinlaw replay DIR/SHAPE.export`.

| part | must reach | seconds |
| --- | --- | --- |
| Ordinary, 385 entries | 0.05 | 0.014 |
| A million patches from 100 tablets | 2 | 0.75 to 0.96 |
| The same from 3,000 tablets | 2 | 1.15 to **2.05** |
| A million patches, each in a run of its own | 2 | 1.5 to 1.7 |
| 500,000 orders | 2 | 1.6 to 1.7 |

The ranges are over runs on a 32-core machine that other work overloaded, by a factor of two or three.

## What one sync costs


```sh
cargo run --release -p twinlaw-fleet --example sync_cost -- /var/tmp/sync-cost
```

It makes six histories, which take 3.4 GB and are kept for the next run, needs 3 GB more while it runs, and prints
a table as CSV. `070532d` has the whole of it, in `docs/performance-sync.csv`. `--millions`, `--writers`, `--missing` and `--contact` choose a part of it.

Each cell below is **bytes both ways, round trips, and processor time at both ends together**, for one sync with a plant. In
the first three columns the asker lacks the entries. In *upload*, a tablet with 400 parts has just recorded them, and the sync
includes sealing them and the plant's witness. Each sync is checked: just the missing entries moved, and their parts read the
same at both ends.

### At 100 million entries and 6,000 writers

These tables are from version 0.1.0. Tablets that fetch now take fewer bytes: 4.2 kB for 1,000 entries, and 133 kB for 50,000.

While the plant remembers the tablet:

| entries missing | plant | tablet, 400 parts | tablet, 20,000 parts | upload |
| --- | --- | --- | --- | --- |
| 0 | 215 B, 1, 0.32 ms | 384 B, 1, 0.36 ms | 384 B, 1, 0.33 ms | 384 B, 1, 0.34 ms |
| 1 | 3.4 kB, 4, 1.8 ms | 1.0 kB, 1, 1.4 ms | 1.0 kB, 1, 1.3 ms | 1.1 kB, 3, 2.6 ms |
| 1,000 | 6.8 kB, 4, 2.4 ms | 5.0 kB, 1, 2.0 ms | 5.0 kB, 1, 2.0 ms | 5.5 kB, 3, 5.9 ms |
| 50,000 | 178 kB, 4, 8.1 ms | 235 kB, 1, 27 ms | 234 kB, 1, 19 ms | 234 kB, 3, 48 ms |

Just after the asker restarted. A tablet keeps its token, and a plant hashes its trie of tips once:

| entries missing | plant | tablet, 400 parts | tablet, 20,000 parts | upload |
| --- | --- | --- | --- | --- |
| 0 | 215 B, 1, 3.6 ms | 384 B, 1, 1.1 ms | 384 B, 1, 2.2 ms | 384 B, 1, 0.96 ms |
| 1 | 3.4 kB, 4, 5.5 ms | 1.0 kB, 1, 2.8 ms | 1.0 kB, 1, 4.9 ms | 1.1 kB, 3, 5.1 ms |
| 1,000 | 6.7 kB, 4, 5.8 ms | 4.9 kB, 1, 3.7 ms | 4.9 kB, 1, 6.3 ms | 5.4 kB, 3, 6.4 ms |
| 50,000 | 178 kB, 4, 12 ms | 234 kB, 1, 25 ms | 234 kB, 1, 19 ms | 245 kB, 3, 55 ms |

### The first contact

A plant that has just restarted does not know the tablet, so the tablet must name its parts. These cells are bytes both ways and round trips, from
`--millions 1 --writers 60 --contact first`. The first round trip shows the tablet that its token has been forgotten. At a plant that it has never
met, it saves that one.

| entries missing | tablet, 400 parts | tablet, 20,000 parts | upload |
| --- | --- | --- | --- |
| 0 | 1.7 kB, 2 | 7.4 kB, 2 | 1.7 kB, 2 |
| 1 | 2.7 kB, 3 | 8.4 kB, 3 | 2.3 kB, 4 |
| 1,000 | 8.3 kB, 3 | 14 kB, 3 | 6.6 kB, 4 |
| 50,000 | 185 kB, 3 | 278 kB, 3 | 220 kB, 4 |

With nothing missing, 10,000 parts whose serial numbers are in a row take 3.7 kB, where version 0.1.0 took 530 kB. Names that follow no pattern
compress less. Both ends still look up every part, which takes about 0.3 s in all for 20,000.

### A whole work list

```sh
lists="cargo run --release -p twinlaw-fleet --example work_lists -- target/release/twinlaw"
$lists /var/tmp/early --tablets 24 reference 30
$lists /var/tmp/late --tablets 24 reference 570     # and again with --prepared
$lists /var/tmp/crowded --tablets 6 crowded 200 500 1
```

This makes a plant's history as it stands that many seconds into the reference shift change. Real tablet processes then fetch their next lists from
a real plant, over TLS on loopback. The figures are means over the last 12 tablets, with the largest in brackets.

A running plant encodes its busy lanes as they grow, before any tablet asks. This plant has only just started, so it has not. `--prepared` does that work first,
and leaves it out of the figures.

| list | entries | answer | plant's processor time | tablet's processor time | whole sync, on four cores |
| --- | --- | --- | --- | --- | --- |
| Second 30 | 45,000 | 311 kB | **30 ms** (43) | 59 ms (90) | 45 ms (66) |
| Second 570 | 172,000 | 1.5 MB | **93 ms** (212) | 221 ms (535) | 163 ms (361) |
| Second 570, prepared | 172,000 | 1.5 MB | **83 ms** (125) | 257 ms (662) | 224 ms (539) |

Each row is one run, on a shared machine with a load of 12 to 29 on 32 cores. Equal work differs by a fifth between runs. **The plant's
time misses its targets of 15 and 50 ms.** Over half of it goes to reading runs that lie far apart in the log, and to proving them.

In the other shapes, each writer has made one patch on each of many parts, so every entry needs a proof of its own. Each pair is version 0.1.0, and then today.

| `crowded` writers, parts, stride | bytes an entry | thousand entries a second of the plant's time |
| --- | --- | --- |
| 200, 500, 1 | 466, 41 | 34, 241 |
| 1,500, 100, 1 | 392, 44 | 21, 236 |
| 100, 10,000, 20 | 625, 179 | 10, **94 to 113** |

The last list has every twentieth part, and misses the target of 200. To prove one run, the plant must hash all the runs in its frame, so a sparser list is slower still.

A tablet with over 100,000 entries to fetch should get a million a second, or 80% of its link. **It gets neither.** The report of `twinlaw fleet` has the median rate,
counted from the reconnect. It was 580,000 a second in the first three minutes of the [reference shift change](../docs/performance.md), which is about a fifth of a 200 Mbit/s link.
This command has 100 busy parts on each list, and gave 210,000 a second on the shared machine:

```sh
twinlaw fleet --plants 2 --tablets 12 --order-rate 4000 --duration-s 40 --parts 20000 --zipf 1.0 --shared-parts 100 --sites 1 --tablet-mbit-s 200
```

[The journal](work-lists-side-by-side.md) says where the time goes.

### One missing patch, by the size of the history

| entries, writers | plant | tablet, 400 parts | tablet, 20,000 parts | upload |
| --- | --- | --- | --- | --- |
| 1 million, 60 | 2.6 kB, 3, 1.5 ms | 1.0 kB, 1, 1.4 ms | 1.0 kB, 1, 1.3 ms | 1.1 kB, 3, 2.6 ms |
| 1 million, 6,000 | 3.4 kB, 4, 1.6 ms | 1.0 kB, 1, 1.2 ms | 1.0 kB, 1, 1.2 ms | 1.1 kB, 3, 2.6 ms |
| 10 million, 60 | 2.6 kB, 3, 1.3 ms | 1.0 kB, 1, 1.2 ms | 1.0 kB, 1, 1.2 ms | 1.1 kB, 3, 2.3 ms |
| 10 million, 6,000 | 3.3 kB, 4, 2.0 ms | 1.0 kB, 1, 1.4 ms | 1.0 kB, 1, 1.4 ms | 1.1 kB, 3, 2.9 ms |
| 100 million, 60 | 2.8 kB, 3, 1.5 ms | 1.0 kB, 1, 1.2 ms | 1.0 kB, 1, 1.2 ms | 1.1 kB, 3, 2.4 ms |
| 100 million, 6,000 | 3.4 kB, 4, 1.8 ms | 1.0 kB, 1, 1.4 ms | 1.0 kB, 1, 1.3 ms | 1.1 kB, 3, 2.6 ms |

### Against the targets

| target, at the largest size, with no restart | fetching | upload |
| --- | --- | --- |
| Nothing missing: one round trip and 500 B | met | met |
| One patch: 8 kB and 4 round trips | met | met |
| One patch: 2 ms | met; a plant has little to spare | **missed**: it makes three fsyncs and two signatures |
| One patch: twice the time of the smallest size | met | met |

### How it is measured

- The nodes are whole runtimes, with their threads, real stores and fsyncs, in one process. Their messages pass in memory, so
  TLS, sockets and HTTP are not counted. The plants' background cataloguing is off.
- Time is the process's, in user and kernel mode, until 20 ms after the answer. After an upload, the tablet later notes which
  seal a plant has, with two more fsyncs that are not counted.
- Figures are medians: of 21 syncs for 0 and 1 entries when remembered, of 5 after a restart, and of 3 for more entries.
- Each part has 44 patches and 3 orders in one line. A lane that has forked costs more on first contact, since all of it is
  read from the log. The missing entries are measurements, 125 to a part.
- The machine was a 32-core AMD EPYC virtual machine with ext4, fully loaded by other work, and the stores were in the page
  cache. Under that load one patch between plants with 6,000 writers took from 1.4 to 2.1 ms in different runs.

[The journal](trie-or-iblt.md) compares the trie of tips with a rateless IBLT:

```sh
cargo run --release --manifest-path experiments/reconciliation/Cargo.toml
```
## The first runs of version 0.2 on separate machines

These are one run each, on two sets of 58 machines, A and B. In set A, the largest plant's machine lost up to a third of a core to its host. The programs of version 0.2
were [built without inlining](the-slowest-plant.md#how-we-found-it), which cost about an eighth more processor time.

### Shift change

Set B, at `84fe7cc`.

| figure | floor | must reach | goal | `aabd7c5` | measured | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Catch-up, median | | | | 0.64 s | 0.42 s | 0.65 |
| Catch-up, p99 | 0.2 s | 0.6 s | 0.35 s | 1.7 s | **3.1 s** | 1.8 |
| Reconnect until saved, p99 | 45 ms | 170 ms | 80 ms | 168 ms | **303 ms** | 1.8 |
| Order to receipt, median | | | | | 36 ms | |
| Order to receipt, p99 | | 35 ms | 15 ms | 51 ms | **152 ms** | 3.0 |
| Receipts on two plants | | 99.9% | | | 100% | |
| Hold readable at every plant, median | | | | | 193 ms | |
| Hold readable at every plant, p99 | 106 ms | 200 ms | 140 ms | 250 ms | **2.6 s** | 10 |
| Reading of an ordinary part, p99 | | 50 ms | | | 15 ms | |
| Recovery after SIGKILL | | 1 s | | | 575 ms | |
| A plant's peak memory | | 2 GiB | | | 960 MiB | |
| The largest idle tablet | | 30 MiB | | | 12.4 MiB | |
| Disk for a patch or an order, in this mix | | 15.4 B | | | 12.9 B | |

The p99 of receipts was 50 to 88 ms at 38 plants, 212 ms at the largest, and 1.6 s at one small plant. A hold or a shift must reach that plant too.
`aabd7c5` left the tablets with much to fetch out of its catch-up time, and they are half of all.

Both versions have also run the first minute on set A, once each. The run of `aabd7c5` was stopped there, unchecked. The ranges are over spans of 10 s.

| the first minute | `aabd7c5` | `2247d54` |
| --- | --- | --- |
| Catch-up, median and p99 | 0.98 s, 2.6 s | 0.29 to 0.43 s, 0.8 to 2.0 s |
| Order to receipt, median and p99 | 39 ms, 180 ms | 28 to 31 ms, 172 to 672 ms |
| Hold readable at every plant, p99 | 1.4 s | 0.43 to 0.95 s |

### The storm

With `--storm --duration-s 180`, all 3,000 shifts arrive in one second. Set A, at `9da7527`. For this table, `aabd7c5` also ran on set A. That run was
stopped unchecked after 236 s, so its times are lower bounds.

| figure | floor | must reach | goal | `aabd7c5` | `aabd7c5` on set A | measured |
| --- | --- | --- | --- | --- | --- | --- |
| Until all have caught up | 11 s | 45 s | 20 s | 152 s | over 236 s | **141 s** |
| Reconnect until saved, p99 | | 10 s | 5 s | 32 s | 26 s | **12 s** |
| Order to receipt, p99 | | 100 ms | 50 ms | 164 ms | 120 s | **2.5 s** |
| Hold readable at every plant, p99 | | 500 ms | 250 ms | 623 ms | 117 s | **5.2 s** |
| The longest wait of an order for spreading patches | | 10 s | 2 s | 143 s | 189 s | **147 s** |

One plant's record of this run was not collected. So these figures leave that plant out, and the check is incomplete.

### A split and a power loss

The shift change again. Two sites with ten plants were cut off from second 126 to 246. The largest plant lost power at second 426, and
was started again 30 s later. Set A, at `2247d54`, reported with `--lost-plant 0 --split-s 126 246`.

| figure | floor | must reach | goal | `aabd7c5` | measured | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Converging after the split | 3 s | 15 s | 6 s | 60 s | **42 s** | 0.70 |
| Longest catch-up over the other plants, with the largest lost | | 5 s | 2 s | 29 s | **112 s** | 3.9 |
| Order to receipt at the other plants, p99 | | 100 ms | 50 ms | 143 ms | **229 ms** | 1.6 |
| Receipts on two plants | | 99.9% | | | 100% | |

That build let a backlog starve all other work, which [is fixed](scheduler.md#three-faults-in-the-controller). Only the split has been repeated since, unchecked,
on set B at `9da7527`. Converging took 47 s, and the p99 of saving was 0.4 s.

### 200 plants

`--plants 200 --tablets 450 --order-rate 4000 --duration-s 90` gives the reference rates for 90 s. This was set A with 160 more machines, whose links
had no cap, at `84fe7cc`. The fleet must stay *sound*, which means the three limits below.

| figure | must reach | `aabd7c5` | measured | ratio |
| --- | --- | --- | --- | --- |
| Catch-up, p99 | 3 s | 96 s | **8.7 s** | 0.09 |
| Order to receipt, p99 | 100 ms | 28 s | **8.9 s** | 0.32 |
| Hold readable at every plant, p99 | 1 s | 99 s | **4.5 s** | 0.05 |
| Receipts on two plants | 99.9% | 84% | 100% | |

The median plant took 0.62 of a core. The largest was short of processor time, and 3% of all orders were refused and sent again.

## The reference fleet at 34ff9bd

### The method, at 34ff9bd

40 plants and 6,000 tablets take 150 million patches and 4,000 orders a second, on 100 million earlier entries.

```sh
twinlaw fleet plan --hosts hosts.txt --output plan.json --reference --thorough-plants 0
```

Then `run` and `report`, as in [fleet.md](../contributing/fleet.md), which also defines the figures.

- Each plant had a virtual machine with 2 cores and 1 Gbit/s, at eight sites 12 to 210 ms apart. That machine also ran the plant's load
  generator and a network tunnel, which took 0.3 to 0.5 of a core. The tablets shared 18 machines, each with 4 cores and 200 Mbit/s.
- All figures are from `34ff9bd`. A cell with three figures has one run on each of three sets of machines. No machine was chosen for any plant.
- Unless a section says otherwise, each acknowledged patch and order was read back as submitted, and all plants ended with one history hash.
- *0.1.0* is `aabd7c5`, and *first* is the first shift change that was measured, a few commits before it. Both were single runs on other machines of the same kind,
  so a ratio to them is only a guide. Each ratio is of our middle run, and lower is better. [The comparison on one machine](#34ff9bd-against-the-first-release) is the fair one.

### Shift change, at 34ff9bd

| figure | floor | must reach | goal | measured | 0.1.0, and ratio | first, and ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Catch-up, median | | | | 0.29, 0.29, 0.30 s | 0.64 s; 0.46 | |
| Catch-up, p99 | 0.2 s | 0.6 s | 0.35 s | **0.87, 0.80, 0.98 s** | 1.7 s; 0.51 | 1.87 s; 0.46 |
| Of that, until every plant shows the shift | | | | 0.50, 0.52, 0.59 s | | |
| Reconnect until saved, p99 | 45 ms | 170 ms | 80 ms | **193, 172, 242 ms** | 168 ms; 1.1 | 242 ms; 0.80 |
| Order to receipt, median | | | | 30, 27, 27 ms | | |
| Order to receipt, p99 | | 35 ms | 15 ms | **90, 68, 82 ms** | 51 ms; 1.6 | 86 ms; 0.95 |
| Receipts on two plants | | 99.9% | | 100% | | |
| Hold readable at every plant, median | | | | 156, 156, 164 ms | | |
| Hold readable at every plant, p99 | 106 ms | 200 ms | 140 ms | **328, 270, 393 ms** | 250 ms; 1.3 | 360 ms; 0.91 |
| Entries a second for a tablet with over 100,000 to fetch, median | | 1,000,000 | | **490,000, 497,000, 484,000** | | 333,000 |
| Reading of an ordinary part, p99 | | 50 ms | | 14, 14, 17 ms | | 12 ms; 1.2 |
| Recovery after SIGKILL | | 1 s | | 0.52, 0.41, 0.38 s | | 0.37 s; 1.1 |
| A plant's peak memory | | 2 GiB | | 888, 903, 912 MiB | | 944 MiB; 0.96 |
| The largest tablet afterwards | | 30 MiB | | 16, **43**, 14 MiB | | 8.8 MiB; 1.8 |
| Disk for a patch or an order, in this mix | | 15.4 B | | 13.1 B | | 12.8 B; 1.0 |

The tablet with 43 MiB was one that the generator syncs every second to learn that the run is over, so it was not idle. The next had 14 MiB.
The earlier figures for catch-up leave out the tablets with much to fetch, which are half of all. No release had to wait to hear from other plants.
The largest plant took 0.74 of a core, and the median plant 0.6.

### The storm, at 34ff9bd

With `--storm --duration-s 180`, all 3,000 shifts arrive in one second.

| figure | floor | must reach | goal | measured | 0.1.0, and ratio | first, and ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Until all have caught up | 11 s | 45 s | 20 s | **80, 84, 86 s** | 152 s; 0.55 | 170 s; 0.49 |
| Reconnect until saved, p99 | | 10 s | 5 s | 6.8, 8.9, 6.6 s | 32 s; 0.21 | |
| Order to receipt, p99 | | 100 ms | 50 ms | **377, 377, 451 ms** | 164 ms; 2.3 | 246 ms; 1.5 |
| Hold readable at every plant, p99 | | 500 ms | 250 ms | **1.4, 1.1, 2.0 s** | 623 ms; 2.3 | 770 ms; 1.9 |
| The longest wait of an order for spreading patches | | 10 s | 2 s | **59, 62, 67 s** | 143 s; 0.43 | 151 s; 0.41 |
| Reading of an ordinary part, p99 | | 50 ms | | **65, 65, 66 ms** | | |

1.6% of orders waited for spreading patches. In the third run, 0.16% were refused and sent again.
In a fourth run, other work took 0.9 of a core at one plant, and another's disk was held to 1,000 operations a second. That storm took 99 s, with p99s of 500 ms for receipts and 1.3 s for holds.

### A split and a power loss, at 34ff9bd

The shift change again. Two sites with ten plants were cut off from second 126 to 246. The largest plant lost power at second 426, and
was started again 30 s later. The report was made with `--lost-plant 0 --split-s 126 246`.

| figure | floor | must reach | goal | measured | 0.1.0, and ratio | first, and ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Converging after the split | 3 s | 15 s | 6 s | **36, 37, 38 s** | 60 s; 0.62 | 44 s; 0.84 |
| The longest catch-up from the power loss on | | 5 s | 2 s | **20, 20, 45 s** | 29 s; 0.70 | 18 s; 1.1 |
| Order to receipt at the other plants, p99 | | 100 ms | 50 ms | **104, 209, 131 ms** | 143 ms; 0.92 | 123 ms; 1.1 |
| Receipts on two plants | | 99.9% | | 100% | | 99.97% |

While the largest plant was down, the longest catch-up was 4.5 s. The plants that were cut off refused releases, as they must, and those were 7% of all releases.

### Capacity, at 34ff9bd

Service is *sound* while the p99s are within 3 s for catch-up, 100 ms for receipts and 1 s for holds. It must stay so at three times the reference rates.
**It is sound at those rates, and not at one and a half times.** The last two rows are one run each.

| `--rate-factor` | catch-up | receipts | holds | orders answered within 1 s |
| --- | --- | --- | --- | --- |
| 1 | 0.87 s | 82 ms | 0.33 s | 4,010 a second |
| 1.5 | 1.5 s | **168 ms** | **1.2 s** | 6,009 a second |
| 3 | **8.3 s** | **78 s** | **3.5 s** | 11,226 a second |

At three times, 5.6% of orders were refused and sent again later, and no hold was refused. Past capacity, holds must take at most 2 s, and 0.1.0 took 336 s.
One plant of that run was stopped before the last check, which restarts it.

### Misses, at 34ff9bd

| target | cause |
| --- | --- |
| Catch-up | Late in the shift change a work list has up to 400,000 entries. The plant spends [about 90 ms](../contributing/benchmarks.md#a-whole-work-list) on a typical one, mostly reading runs that lie far apart in its log. The tablet spends over twice that on hashes, signatures and page faults, and the slowest tablets' machines take more than twice as long again. |
| Receipts, holds and saving | An order waits about 16 ms for [others to share its tick](tempo.md), and a shorter wait makes more ticks for every plant. The tail has not been traced to one cause. It includes waiting for the commit lock behind a shift's fsync, and machines that lose time to their hosts. |
| The storm | Every machine is full, and [moving the bytes costs more than checking them](scheduler.md#what-would-help-next). Version 0.1.0 kept receipts and holds quicker by taking nearly twice as long. |
| Converging after a split | Each plant on the smaller side checks [about 100,000 ticks and 600 shifts](relays-by-site.md#a-backlog-crosses-to-a-site-once) with both cores full. |
| Catch-up after a power loss | The long waits are for the work lists of 7 to 23 tablets, which came just after the largest plant's restart. It should have referred them to its mates. [The likely cause](bugs/restarted-plant-does-not-refer.md) is fixed, and the run has not been repeated. |
| Capacity | The largest plant runs out of processor time. [An order's cost](order-cost.md) has no one large part, and loading its lanes is the largest. |
| [Replaying 500,000 orders, or a million runs](../contributing/benchmarks.md#replaying-an-export) | The last stretch of receipts can be judged only after one thread has folded all that came before it. |

Two runs are lacking. The fleet has not been spread over 1,000 machines, and 200 plants have not been run on `34ff9bd` or since. [An older one](earlier-figures.md#200-plants) was not sound.

## 34ff9bd against the first release

```sh
target/release/twinlaw fleet --plants 8 --tablets 100 --patches 50000 --order-rate 1000 --duration-s 20 --thorough-plants 0
target/release/examples/plant_import tablets 10 FOLDER --runs 1     # and again with scattered 30
```

Version 0.1.0 is `aabd7c5`. The two builds ran in turn, each with its own `twinlaw fleet` and `plant_import`. Each figure is the median of three runs, with their range.

| figure | `aabd7c5` | `34ff9bd` | ratio |
| --- | --- | --- | --- |
| Catch-up, median, ms | 117 (109 to 123) | 76 (76 to 84) | 0.65 |
| Catch-up, p99, ms | 152 (143 to 176) | 127 (121 to 139) | 0.84 |
| Reconnect until saved, p99, ms | 70 (61 to 72) | 56 (53 to 78) | 0.81 |
| Order to receipt, median, ms | 5.9 (5.4 to 6.8) | 4.4 (4.1 to 4.7) | 0.74 |
| Order to receipt, p99, ms | 14.8 (14.1 to 16.9) | 13.8 (13.3 to 15.6) | 0.93 |
| Hold readable at every plant, p99, ms | 26.6 (24.6 to 36.9) | 22.0 (21.5 to 22.5) | 0.83 |
| Reading of an ordinary part, p99, ms | 5.3 (3.8 to 5.8) | 4.2 (3.8 to 4.7) | 0.80 |
| Recovery after SIGKILL, ms | 151 (144 to 167) | 179 (175 to 219) | 1.19 |
| A plant's peak memory, MiB | 132 (132 to 135) | 129 (126 to 133) | 0.98 |
| The largest idle tablet, MiB | 13.2 (13.1 to 13.2) | 15.2 (13.5 to 15.6) | 1.15 |
| `tablets 10`, million patches a second | 6.40 (5.94 to 6.41) | 6.73 (6.08 to 6.89) | 1.05 |
| `scattered 30`, million patches a second | 0.561 (0.504 to 0.561) | 0.567 (0.535 to 0.573) | 1.01 |

At `34ff9bd`, catch-up, the median receipt and holds were faster. Recovery was slower, and an idle tablet took more memory. In the other rows the ranges overlap.
[Later fixes](cost-of-the-fixes.md) have a cost. From `e3b2326` to `71ad06a`, the p99 of receipts in this shift change went from 15 to 31 ms, and that of holds from 25 to 34 ms. Processor time rose by 13%.
Version 0.1.0 leaves tablets with over 100,000 entries to fetch out of its catch-up times. Plants on one machine have no distance between them, so this says little about a large fleet.
