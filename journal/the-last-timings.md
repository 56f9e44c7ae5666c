# The last timings on one machine

The working day and its plain twin ran in turn with `cb3e7c20`, on 32 cores of an AMD EPYC that ran nothing else of ours. Both were plain release builds, and one generator drove both.
Every run was read back, and every answer was right. Each cell has the p99 of three seeds, in milliseconds unless its row says otherwise.

```sh
twinlaw fleet --working-day --seed 8421    # or --plain-twin; for cb3e7c20, add --unfinalised --node-program PROGRAM
```

| the working day, seeds 8421 to 8423 | `cb3e7c20` | `f41d7dea` | `a3b62611`, earlier, with other seeds |
| --- | --- | --- | --- |
| Catch-up | 1,470, 1,080, 1,310 | 705, 737, 541 | 573, 606, 639 |
| Saved | 999, 786, 655 | 360, 328, 336 | 336 to 369 |
| Receipts | 8,650, 623, 475 | 94, 106, 78 | 80 to 100 |
| Releases | 10,500, 705, 573 | 123, 125, 106 | 113 to 131 |
| Holds | 885, 516, 688 | 82, 119, 78 | 72 to 102 |
| Orders refused | 6,682, 533, 0 | 0, 0, 0 | 0 |
| Memory, MiB | 2,079, 1,444, 1,608 | 753, 750, 720 | 697 to 745 |
| Disk over the budget | 6.78, 6.87, 6.66 | 0.96, 0.95, 0.93 | 0.89 to 0.94 |

**The changes after `a3b62611` gain nothing here,** and two of the three catch-ups are worse than any before. Those changes were for [drops](drops-with-no-shifts.md), [lagging plants](comparing-while-behind.md),
[overload](past-capacity.md) and [far archives](eras-beside-their-round-trips.md), which six plants hardly meet in a minute. The links' own threads cost a plant about 3%, which may be the difference. We did not time the two builds in turn.

| the plain twin | `cb3e7c20`, seeds 8421 to 8423 | `f41d7dea` | `cb3e7c20`, seeds 8431 to 8433 | `c32ca23c` |
| --- | --- | --- | --- | --- |
| Catch-up | 115, 113, 121 | 113, 139, **328** | 119, 115, 139 | 109, 113, 121 |
| Saved | 44, 53, 64 | 45, 59, **143** | 43, 46, 59 | 48, 52, 54 |
| Receipts | 32, 29, 32 | 31, 35, **78** | 31, 29, 29 | 30, 29, 31 |
| Releases | 49, 46, 51 | 48, 54, **117** | 47, 46, 46 | 46, 46, 48 |
| Holds | 28, 27, 32 | 28, 32, **82** | 30, 27, 27 | 26, 27, 29 |
| Seconds that the cores waited for the host | 17, 40, 85 | 8, 85, **1,439** | 1, 4, 3 | 2, 4, 2 |

The first set's waits cover a working day and a twin together. Its bold run had a busy host, so we played the twin again by itself. That set shows the twin no slower.
