# What the fixes cost

One shift change on one machine that ran nothing else, at `e3b2326` and at a later commit, alternately and three times each, with every answer checked. Nothing was tuned.

```sh
twinlaw fleet --plants 8 --tablets 100 --patches 50000 --order-rate 1000 --duration-s 20 --thorough-plants 0
```

| ms, in each run | `e3b2326` | `9980ebd` |
| --- | --- | --- |
| Catch-up, p99 | 139, 117, 127 | 125, 125, 127 |
| Saved at a plant, p99 | 47, 55, 50 | 55, 61, 64 |
| Receipt, p99 | 13.3, 13.1, 13.6 | 23.6, 22.0, 21.5 |
| Hold at every plant, p99 | 20.5, 20.0, 21.0 | 24.6, 24.6, 23.0 |
| Recovery | 171, 171, 193 | 183, 167, 217 |

Processor time rose by 7%. `9980ebd` has the fixes for the first list of bugs of rank 1, and not those that came after.

The same again, with the fixes up to `4b0c6f4`. Processor time rose by 7% here too, and recovery was not recorded.

| ms, in each run | `e3b2326` | `4b0c6f4` |
| --- | --- | --- |
| Catch-up, p99 | 127, 139, 123 | 147, 147, 123 |
| Saved at a plant, p99 | 59, 57, 57 | 63, 63, 72 |
| Receipt, p99 | 15, 15, 13 | 23, 22, 23 |
| Hold at every plant, p99 | 25, 24, 21 | 28, 27, 26 |

And with the fixes up to `11e93c1`, where each commit takes a third fsync. Processor time rose by 9%.

| ms, in each run | `e3b2326` | `11e93c1` |
| --- | --- | --- |
| Catch-up, p99 | 129, 135, 135 | 135, 152, 129 |
| Saved at a plant, p99 | 49, 55, 60 | 88, 80, 72 |
| Receipt, p99 | 14, 14, 14 | 31, 33, 27 |
| Hold at every plant, p99 | 26, 20, 25 | 37, 37, 37 |

And with the fixes up to `17f1268`. Processor time rose by 13%, from 487, 495 and 512 s to 561, 576 and 562 s.

| ms, in each run | `e3b2326` | `17f1268` |
| --- | --- | --- |
| Catch-up, p99 | 123, 129, 143 | 131, 143, 129 |
| Saved at a plant, p99 | 55, 57, 58 | 65, 68, 72 |
| Receipt, p99 | 14, 15, 15 | 32, 32, 32 |
| Hold at every plant, p99 | 22, 23, 21 | 40, 34, 34 |

A warm-up of each came first and is not counted. In the order of the rows, it gave 139, 30, 14 and 20 at `e3b2326`, and 143, 57, 32 and 36 at `17f1268`.
In all eight runs every answer that was checked was right. All 5,000,000 patches and 20,202 orders were read back as submitted, and every plant had the same history hash.
Each part's trails and readings were checked at two of the eight plants, not at all of them.

And with the fixes up to `71ad06a`. The median processor time rose by 13%. The runs took 486, 496 and 540 s before, and 539, 562 and 567 s after.

| ms, in each run | `e3b2326` | `71ad06a` |
| --- | --- | --- |
| Catch-up, p99 | 139, 127, 156 | 152, 152, 139 |
| Saved at a plant, p99 | 58, 62, 60 | 68, 70, 68 |
| Receipt, p99 | 14, 15, 16 | 28, 32, 31 |
| Hold at every plant, p99 | 25, 20, 25 | 31, 34, 38 |

A warm-up of each came first and is not counted. In the order of the rows, it gave 139, 53, 14 and 23 at `e3b2326`, and 164, 70, 40 and 46 at `71ad06a`. It took 523 and 609 s of processor time.
The machine's cores waited for their host for 18 and 65 s in the warm-ups, and for 18 s in the third run at `e3b2326`. In the other runs they waited for 1 to 6 s.
In all eight runs every answer that was checked was right. All 5,000,000 patches and 20,202 orders were read back as submitted, and every plant had the same history hash.
Each part's trails and readings were checked at two of the eight plants, not at all of them.
