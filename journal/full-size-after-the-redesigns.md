# The reference fleet after the redesigns

## The question

One machine with 32 cores cannot hold 40 plants of two cores and 6,000 tablets, and its loopback makes bytes nearly free. So it cannot answer these:

- With one sync off the lock, encoding 2, cheaper lists and the new scheduler, which of the shift change's and the storm's figures are met, and where has the bottleneck gone?
- Does the whole fleet lose nothing, and stay sound, when its largest site is destroyed, and through a split and a power loss?

The smallest fleet that answers them is the reference one: 40 machines of two cores, and 18 of four for the tablets.

## The runs

Each is one run, on the same 58 machines. The second question is not answered, since time ran out.

| median / p99, ms | catch-up | saved | then spread | then list | receipts | releases | holds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `7f7db13`, on other machines | 295 / 885 | 78 / 193 | 193 / 434 | 156 / 688 | 35 / 393 | among the receipts | 172 / 328 |
| `820a0fe4`: short waits for ticks, and bulk work always in the idle class | 369 / 1,114 | 84 / 287 | 209 / 467 | 229 / 950 | 41 / 129 | 188 / 311 | 164 / 344 |
| `b43f8550`: longer waits, the idle class only in a flood, cheaper lists, and one plant lost | 319 / 1,343 | 65 / 1,081 | 229 / 426 | 164 / 803 | 47 / 176 | 201 / 336 | 209 / 377 |

- In the first, the plant that checks every part was stopped after seven minutes. The other 39 and all tablets had passed.
- In the second, one machine went silent at second 25 and never came back. The run cannot end without every host, so nothing was read back. The 39 other plants showed all 3,000 shifts and answered every order.
  The lost plant had 2% of the tablets, and each first dials it for 1 s, which fits the p99 for saving. Two syncs took 10 s to save, and we do not know why. Three tablet hosts began late, by up to 11 s.
- The storm ran `497ea600` with the earlier feedback for ticks and relays every 8 ms. It took 43 s, and every answer was right. But 4.6% of the orders were refused, so receipts' p99 was 13.9 s, against 0.85 s before.
  Pulls now ease when orders queue. That has not been timed. The rule by which orders give way to late imports is the other suspect.
- Two more runs never began, because a new option had changed the digest of the prepared folders. Nobody looked at their logs for ten minutes, which cost the runs with faults.

## Where the time goes

This is a profile of 10 s at a median plant, in the first run's first minute. The host took up to 30% more.

| | share of two cores |
| --- | --- |
| Urgent jobs, which are mostly ticks | 16% |
| The network's tunnel | 16% |
| Sockets and the API | 9.5% |
| The state machine | 8.8% |
| The kernel's workers, for the disk and the network | 8% |
| Importing and committing shifts | 2.4% |
| Long work lists | 1.2% |

That plant used 0.69 of a core, where the median one used 0.56 at `7f7db13`. Shifts have become cheap. The number of small ticks, syncs and packets is now the bottleneck, and no change went at that.

## Wrong guesses

- A model with free computing put receipts at 38 ms and holds at 122. The machines gave three times that.
- We took the short waits for the cause, and turned most of them back. The next run's median hold rose from 164 to 209 ms, and its receipts from 41 to 47, while lists and saving got quicker.
  That run also gave bulk work more priority, and had a dead plant, which lengthens the wait for a tick. So it does not show which change did what. Time each of the three by itself before tuning further.
