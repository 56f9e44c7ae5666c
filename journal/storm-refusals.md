# Why a storm refused orders

This goes on from [the idle class](idle-class.md). Its rule for pacing [has since been replaced](one-core-for-ticks.md).

## The problem

In a storm on the reference fleet at `497ea600`, 4.6% of the orders were refused, and receipts' p99 was 13.9 s.

`experiments/order-cost/rig.py` shows the same on one quiet machine. Ten plants at two sites take 500 shifts at once, under 4,000 orders a second, with syncs of 1 to 2 ms.
The largest has two cores, of which other programs take 65%. Its orders and the others' ticks alone need about two thirds of what is left, so this is harsher than the real fleet.

## Three locks

We recorded each sleep of that plant's threads with `perf`, and who ended it.

| what waited | for up to | because | fix |
| --- | --- | --- | --- |
| The state machine and every socket | 530 ms | A channel wakes its receiver while it holds a lock. So a thread of the idle class that ended a job lost its core to the thread that it had just woken, with that lock held. | The state machine is woken with no lock held. |
| A tick that was to be shelved | 325 ms | The shelf was tidied in the idle class, with its lock held through three syncs. | That job is urgent. |
| All commits | 380 ms | By reading only: notes were saved in the idle class, and beginning a file of the log waits for the manifest. | Those jobs are urgent. |

The commit lock also yielded the processor up to seven times before it slept, which on a loaded machine cost 8 ms for each yield. It is now the standard library's. In a later record, no urgent thread slept on any lock that we could name.

**Wrong guess:** that the first lock was the whole cause. With only that fixed, holds' p99 stayed at 1.1 s.

## Shifts give way before orders do

Only verifying a shift has a low priority. Its packets, its commit and the reads that it ends take about twice as much. So while idle threads get any time at all, the others have nearly all of it, and ticks queue.

| option | outcome |
| --- | --- |
| Pull two shifts at a time once 128 orders wait | Replaced. Two at a time from a mate are still about 50 a second, and shifts that orders wait for were exempt. |
| An allowance of processor time, as in [the scheduler](scheduler.md) | Not built again. It left cores idle. |
| **A space after each MiB, which grows while ticks end 30 ms late** | Chosen. Lateness alone leaves 60 shifts a second, so a noisy host cannot make a storm endless. A plant that is about to refuse orders leaves 15. |

Each figure is a run of the rig. The second column has the three locks, the spacing, and cheaper work lists.

| | `8f6b3133` | after |
| --- | --- | --- |
| Orders refused | 7.0, 7.0, 6.9% | 5.2, 4.1, 4.1% |
| The largest plant's median receipt, ms | 923, 1,516, 1,852 | 533, 468, 460 |
| Receipts' p99, s | 14.4, 14.6, 14.3 | 16.4, 5.6, 9.1 |
| Holds' p99, s | 1.6, 1.5, 1.7 | 5.1, 4.3, 5.3 |
| Until all plants show all shifts, s | 12.4, 13.4, 12.7 | 19.1, 20.9, 19.7 |

The holds led to [a fault at the door](bugs/holds-wait-at-the-door.md). Shorter time slices for urgent threads, and a lower priority for reads, showed nothing above the noise in two runs each.

On the reference fleet at `b299ff02`, which lacks that fix, no order was refused and receipts' p99 was 688 ms. But the storm took 66 s, and holds' p99 was 1.5 s. Most plants were done after 33 to 45 s, and the machines were 90% busy.
**So the refusals were traded for the storm's length.** Both figures can be met only by making a shift and a tick cheaper.
