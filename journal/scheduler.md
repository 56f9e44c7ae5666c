# One scheduler, fed by what jobs really cost

[The idle class](idle-class.md) has since replaced this scheduler.

This replaces the spacing of shifts in [overload.md](overload.md).

## The problem

At `aabd7c5` a plant left a gap after each shift, in units of the reference shift, and the gap stayed at its ceiling whenever a few
ticks were slow for any reason. 3,000 shifts at that ceiling were the length of a storm, on a quick machine as on a slow one.

## The options

| option | verdict |
| --- | --- |
| Low priority alone | Not enough. An import also brings packets, an fsync and a turn at the commit lock, and none of those yields. |
| Aim at a share of idle processor time | Not built again. An earlier trial did worse than fixed gaps on a starved plant. |
| Watch how long urgent jobs wait to start | Built and dropped. They start at once and then wait for the commit lock, so it saw nothing. |
| **Watch their whole time, against what it is with no bulk work** | Chosen. A disk that is slow anyway raises both, so it does not slow the bulk. |

Bulk work shares an allowance of processor time by weights, and each job is charged its thread's time when it ends. The allowance
shrinks by a fifth when urgent jobs are late, grows slowly otherwise, and has a floor of an eighth of the cores.

## The storm, run by run

40 two-core plants at eight sites, on one set of machines, one run each. Only the row marked so was checked to its end. The others
were stopped after 45 to 100 s, which cuts off their longest times. The largest plant's machine lost 0.2 to 0.3 of a core to its host, and
its tunnel and load generator took another 0.5.

| build | receipts p99 | holds p99 | what we learnt |
| --- | --- | --- | --- |
| `aabd7c5`, stopped at 236 s with the storm not over | 120 s | 117 s | On this machine the released build collapses too. On others it took 152 s, with holds at 0.6 s. |
| Relays and the scheduler, with a fixed gap of 10 ms between ticks | 60 s | 80 s | Ticks alone filled the largest plant. See [tempo.md](tempo.md). |
| With that wait, the inbox, and lanes folded before the commit lock | 26 s | 36 s | Small plants took 40 shifts a second. The largest took 20, and fell behind in ticks. |
| Orders refused while imports lag by 0.5 s; checked, 148 s in all | 115 s | 8.9 s | Holds pass. Refused orders come back late, since the client doubles its wait each time. |
| A floor of a sixteenth, shrinking on one very late job, and refusing from 1.5 s | 18 s | 20 s | Saving took 39 s at the p99, against 8. The plant was as full as before. Withdrawn. |
| The old floor, and refusing from 1.5 s | 17 s | 59 s | Other plants passed the slow one over, so its ticks lacked their causes. It got patience, and the 0.5 s back. |
| The final build, with one plant's record missing; 141 s in all | 2.5 s | 5.2 s | 1.3% of orders were refused, against 10.7% in the checked run above. |

The final figures are in [performance.md](../docs/performance.md).

## Three faults in the controller

- **It learnt its own delays.** "With no bulk work" meant a window in which no bulk job had *ended*. At a starved plant that is most
  windows, so the usual time rose to the overloaded one and nothing counted as late. Now no job may be waiting or running either.
- **It throttled the cure.** After a split, the stream that brings a plant up to date made that plant's own ticks late. The scheduler cut it to
  a fifth of the cores with 0.7 of a core idle, and the plant was still behind 58 s after a split of 120 s. History that ticks wait behind is
  now never held back. The stream went from about 1,700 ticks a second to 2,900, with both cores full.
- **The cure then took everything.** The stream was still charged, so the allowance was always spent and all other classes got nothing.
  In the checked run with faults, saving took up to 26 s after the split, and one work list 113 s after the power loss. The stream is now outside the allowance.
  In an unchecked split on other machines, saving then had a p99 of 0.4 s, and converging took 47 s. That build also kept ticks few until the
  smaller side had caught up. We had expected 33 s from that, and the run shows no gain.

## Wrong guesses

- We thought that pacing was the whole of the storm's 152 s, since one plant on a quiet host could do it in under a minute. On these
  machines a shift costs about 27 ms in all, with the tunnel and the wake-ups, where the plant's own work is 11. The largest plant has
  about 0.4 of a core left after orders and ticks. No schedule brings 3,000 shifts under two minutes there.
- We thought that a lower floor would protect the largest plant's ticks. Bulk was only a quarter of its load, and starving it made shifts
  that ticks depend on late.

## The commit lock in a storm

With a floor of a quarter, a storm took 108 s, and a tick waited 30 to 50 ms for the commit lock at each plant on its way. Each shift held that lock
through an fsync of its own, and on a full machine an fsync takes 5 ms and the wake-up after it as long again. 45 shifts a second and 40 batches of
ticks left the lock no free time.

Verified shifts now share one commit at a time, of up to 2 MiB. Commits are no longer charged to the allowance, which also removed a guess at
whose commit it was. One run each, on one set of machines, stopped unchecked after the storm:

| build | storm | mean wait for the lock | receipts, median | holds, median |
| --- | --- | --- | --- | --- |
| A commit for each shift, and a floor of a quarter | 108 s | 8 to 53 ms | 143 ms | 819 ms |
| Shared commits, a floor of an eighth, and cheaper ticks and orders | 89 s | 3 to 34 ms | 82 ms | 369 ms |

Taking the fsync out of the lock would do more. It was not tried, since recovery rests on only the last commit being torn.

In the first two seconds of that second storm, the largest plant was sent 68 MB of shifts unasked, and had room for a sixth of them. Pushing now stops
when three shifts wait to be fetched, not eight.

## What would help next

In a storm every machine is full. A small plant's 2 cores go, in hundredths: verifying shifts and serving lists 32, its network thread 28, the tunnel 23,
the kernel's own threads and the generator 31, ticks 21, commits 17, the state machine 13, and the host 18. Moving bytes costs more than checking them, so
cheaper checks alone cannot bring these machines to 45 s.

An order whose verdict rests on a spreading shift waits until every plant has that shift. In a storm 3% of orders do, and between them they name about half of
all shifts, so hurrying cannot keep the wait under 10 s. Only a receipt that rejects a release without naming its cause would end it, and an auditor could not replay that.
