# No scheduler: a pool for each class, and the kernel's idle class

This replaces [the scheduler](scheduler.md).

## The problem

At `7f7db13` a storm took 70 s on the reference fleet, and receipts had a p99 of 852 ms in it. When ticks were late, the scheduler held all other work to a quarter of a core,
while up to half a core was idle. It paid that price and did not protect receipts.

## The options

| option | verdict |
| --- | --- |
| Keep the weighted queue, and drop only the allowance | Not built. A queue cannot take a core from a job that is running, and the kernel can. |
| A pool of threads for each class, each with its own niceness and a longer slice | Built and measured. The storm was a little shorter, and receipts were as slow as before. |
| **The same pools in `SCHED_IDLE`, with a warden** | Chosen. Receipts and saving took half as long. |

Nine plants were pinned to two cores each of a quiet 32-core machine, at three sites. 800 reference shifts came in one second, under 4,000 orders a second on 100,000 parts, for 12 s.
So a small plant had five times its reference orders, all caches were cold, and all plants shared one disk. Shifts were in encoding 1. The runs were stopped before their checks. Each figure is a run.

| | the scheduler | niceness | idle class, with no warden |
| --- | --- | --- | --- |
| Until all have caught up, s | 17.5, 14.1, 14.5 | 13.3, 12.2, 16.5 | 12.8, 12.2 |
| Saved, p99, s | 8.3, 6.4, 7.3 | 6.2, 6.0, 7.6 | 3.1, 3.1 |
| Receipts, median, ms | 328, 360, 360 | 393, 287, 336 | 135, 143 |
| Receipts, p99, ms | 1,671, 4,719, 5,374 | 4,194, 983, 999 | 541, 672 |
| Holds, p99, ms | 1,114, 1,081, 2,818 | 1,212, 819, 770 | 467, 573 |
| The longest wait for spreading patches, s | 9.7, 11.5, 10.7 | 9.4, 7.1, 6.4 | 3.5, 4.6 |

The second and third columns also have [pulls that count bytes](bytes-in-flight.md). They differ from each other only in the class.

## A wrong guess

We expected niceness to be enough, and shipped that first. A small program passed a message through 16 wake-ups on two cores, beside four busy threads. Its p99 was 8 or 9 ms alone, 15 ms beside nice threads,
and 7 to 10 ms beside idle ones. A longer slice for the nice threads made no clear difference on a noisy machine. 7 ms seemed a small price for never starving.

But that program had only one ordinary thread awake at a time. A plant has the network's, the state machine's, a tick's and a commit's. The kernel looks for an idle core for a thread that wakes, and only the idle class
leaves a core looking idle. We did not confirm that this is the whole cause. Locks that yield the processor before they sleep may be another.

## The warden

A thread in the idle class gets a three-hundredth of a core beside one ordinary thread. On a machine that other programs fill, imports would stop, perhaps with a lock held.
So a warden looks every 100 ms. If the idle threads had work all that time and got under 20 ms, it makes them only nice for a while. That while doubles up to 10 s if they starve again.

The warden shares no lock with the threads. Leaving the idle class needs root or a limit on niceness, so a plant tries it on a spare thread first, and without that right it uses niceness alone.

In the idle class all threads have one weight, so saving does not outrank a work list there. What is asked for does that instead: a plant pulls fewer shifts while tablets' shifts or awaited ones are under way.

Commits never run in the idle class, and nor does reading for a peer or verifying what ticks wait behind. A suffix of over 8 MiB used to be committed at the priority of its verifying, and now has a class of its own.

## Only in a flood

At first the threads were in the idle class all the time. In one ordinary shift change on the reference fleet, at `820a0fe4`, saving then had a p99 of 287 ms and work lists of 950 ms, against 193 and 688 at `7f7db13`.
Ticks and their packets had left the machines 7% idle, and shifts and lists took under 4% of them. Much else had changed too, so starvation is a suspicion and is not shown.

Work that small cannot hurt ticks much. So the warden now uses the idle class only while 12 jobs are out, or some have been out for 5 s without a break. At other times those threads have a third of their niceness, which is 2 to 4.

## Priority alone is still not enough

One checked storm on the reference fleet, at `497ea600`, took 42.9 s. Saving had a p99 of 4.5 s, the longest wait for spreading patches was 5.6 s, and holds had a p99 of 1.6 s. But the largest plant's machine was full,
and 4.6% of all orders were refused. Their retries took receipts' p99 to 13.9 s, which is far worse than under the scheduler.

We had dropped the scheduler's feedback along with its allowance, though [an earlier trial](shift-change-speed.md#8-the-whole-storm) had shown that a shift's packets and commit have no priority.
A plant that is about half way to refusing orders then pulled only two shifts at a time. That was not enough, and [has been replaced](storm-refusals.md).

## Strain

A plant used to count as [strained](the-slowest-plant.md) when its allowance was low. Now it does when one urgent job in twenty has waited over 5 ms to start, for three seconds in a row.
Those numbers are reasoned, and were not tuned on a poor machine.
