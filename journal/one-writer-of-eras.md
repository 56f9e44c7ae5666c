# One writer of eras

## The problem

[Format 3](eras-in-one-pass.md) made eras cheap, but nobody had seen them keep up with a live working day. So we logged each signature in a run with six plants of two cores,
4,000 orders a second, and 150 shifts in 30 s. That is the working day's rate, with half its budget.

- Three of 19 eras were written by two or three plants. We infer that loads had just changed: a plant with the lowest load began at once, although another was half way through.
- Each losing era stayed in the archive with no certificate, and `archive verify` fails until a later era has its history. In a fleet that then goes quiet, no such era comes.
- Other plants could not tell a slow writer from a stuck one, and joined in after 15 s.
- The writer was never idle. A profile showed it ready to run all the time, and getting 0.3 of a core, since the plant's other work took 1.5 of its two.

## What was built

**A writer claims the writing as it begins,** in the field of its word that used to say that it had written the last era. A claim goes before any load. The writer gives it up between two eras if another plant is
two classes less busy. Of two claims that cross, the lesser plant's stands. An old claim gives way to a new one, whose plant has waited its turn. A plant gives way only once for each era, so links that come and go cannot stop eras.

**A slow plant repeats its word** every 5 s while its job takes steps, and the others then wait anew. That needs no new message, and `cb3e7c20` reads a repeated word as it did the first.
A plant whose job then fails gives no more signs for that era, so one that always fails keeps nobody waiting.

**A plant whose era has lost asks for the next at once,** until an attested era has all that the loser had. `verify` also passes a fork whose history is in a line that goes on from the latest era.
A running fleet makes such lines while `verify` reads.

**Publishing and surveys go to all places at once,** and an era's copies are read back 40 MiB at a time. **Rounds no longer run at the lowest priority,** since certificates and drops wait for them.
**Eras rank with ticks once three are outstanding,** and not only after eight.

## Each change's own gain

| change | gain | how we know |
| --- | --- | --- |
| Claims | 23 writings for 19 eras became 17 for 17 | One live run each, with the same seed |
| Signs of progress | A writer keeps its turn for as long as it gets on, and not for 15 s | A test. No live era took 15 s. |
| Reading back at once | For 15 objects in two buckets, about 6 round trips in place of 60. At 200 ms, that is 1.2 s for 12 s. | Counted from the code, and not timed |
| Surveys and certificates at once | Half the round trips with two places, which leaves about 30 | The same |
| No second pass over measurements for strikes | Up to 8% of a signer's time | That pass's share of a profile |
| Rows of a node read with no copy | Up to 5% of a signer's time | The same. A build with link-time optimisation may gain less. |
| The two changes of priority | None that we could measure | See below |

## The live runs

All are single runs of builds with no link-time optimisation, beside compilers that took 0.1 to 0.25 of each plant's two cores. The first also logged each request, and was profiled.

| | before | after |
| --- | --- | --- |
| Lag of eras, at its greatest | 12.3 s | 16.1 s |
| Log that was in no era | 48 MiB | 48 MiB |
| A signer's cores for eras | 0.20 to 0.27, in a profile of 12 s | 0.28 to 0.40, by thread, with late drops |
| Peak disk over a budget of 128 MiB, at the three signers | 1.27 to 1.43 | 1.32 to 1.45 |
| The same at the other plants | 1.20 to 1.42 | 1.04 to 1.14 |

**So the lag did not fall.** We had guessed that rivals and a low priority caused it. But a signer's one thread gets at most 0.4 of a core beside three or four other busy threads, and eras need about that much.
The signers' disks are fuller than the others', though all have the same lag. We infer that their drops get too little of what is left.

A third run had the working day's own budget of 256 MiB, and 200 shifts in 40 s. For 35 s an era came about every 2 s, signers spent about 0.35 of a core, and peak disk was 0.91 of the budget.
Then no era came for 11 s, so the greatest lag was 16.1 s again. Compilers took 0.45 to 0.85 of each plant's cores, every plant had three to six threads waiting for the shared disk, and receipts took up to 25 s.
We infer that the machine's disk stalled. None of the three runs ended within its 10 s of overtime, so none checked its answers. A figure from a quiet machine is still wanted.

## What lost, and was not tried

- **Counting the load more often** made more writers, since plants noticed a shift change one after another.
- **A longer turn for a writer that has a claim** needs no signs. But a writer that is stuck would then cost a minute.
- **A second thread for expanding and hashing shifts** would give eras about a third more of a full plant. It would take that from drops and shifts, so we left it.

## What remains

- A signer's time goes to expanding and hashing shifts (26%), terms (23%) and merging directories (18%). Admission and the catalogue have just done the first two, so keeping their results would halve it.
- At the full budget an era is due only at 32 MiB, which is about 8 s of log. A shorter lag there needs smaller eras, and so smaller manifests first.
- Each round looks up two seals in the index for each active writer. That took 0.015 of a core with 450 tablets.
- A plant that restarts forgets that its era has lost. In a quiet fleet, `verify` then fails until the next era.
