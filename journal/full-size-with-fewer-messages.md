# The reference fleet with fewer messages

## The question

On one machine a packet is nearly free and the cores are fast. [The last runs](full-size-after-the-redesigns.md) showed that packets and wake-ups are what fill small machines. So only separate machines can answer these:

- With fewer messages, cheaper orders and quicker lists, which figures of the shift change and the storm are met, and what is the bottleneck now?
- Is service sound at 2.5 times the rates?
- Does the fleet lose nothing through a split, a power loss and a destroyed site, and how long does each take?

The figures are defined on the reference fleet, and a plant's messages grow with the number of plants, so a smaller fleet would not answer them.

## The runs

Each row is one run. Set A and set B are two sets of 58 machines. `b299ff02` is the first version of [the beat](beats.md), and became `34a5dea1`. Higher rates were not run, since the reference rates are not yet sound.

| median / p99, ms | catch-up | saved | then list | receipts | releases | holds | checked |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, at `820a0fe4`, on other machines | 369 / 1,114 | 84 / 287 | 229 / 950 | 41 / 129 | 188 / 311 | 164 / 344 | 39 plants |
| A, `b299ff02`, with the delays set too late | 500 / 1,409 | 76 / 999 | 106 / 590 | 59 / 258 | 328 / 639 | 287 / 885 | yes |
| A, `6455e840`, in its calm stretches, roughly | 245 / 400 to 800 | 50 / 125 | | 45 / 130 | 216 / 370 | 195 / 360 | no |
| B, `cc0b3381`, with clocks set and a site destroyed at 480 s | 201 / 352 | 48 / 139 | 72 / 238 | 43 / 143 | 225 / 344 | 156 / 279 | yes |

| storm | all caught up | most plants | refused | receipts | holds |
| --- | --- | --- | --- | --- | --- |
| Before, at `497ea600` | 43 s | | 4.6% | p99 of 13,900 | p99 of 1,600 |
| A, `b299ff02` | 66 s | 33 to 45 s | none | 102 / 688 | 459 / 1,475 |
| B, `cc0b3381` | 65 s | 25 to 37 s | 0.8% | 74 / 2,163 | 242 / 1,769 |

- The run of `6455e840` had ten plants split off for 120 s, and they converged in 31 s. When the largest plant lost power, the longest other catch-up was 2.4 s. A machine was lost at 555 s, so nothing was read back.
  During the split, over 1% of ordinary orders waited 21 s or more behind releases. Such a release now makes way after 1 s, which has not been run at this size.
- After the site was destroyed, every shift and every order that had been answered with two sites was at all 35 other plants. The site's tablets took 1.6 s at the median, and 6.8 s at most.

## Where the time goes

A median plant now takes 0.48 of a core, where it took 0.69. It sends about 550 packets a second and receives as many, and its machine is 60% idle, where it was 7%.

**The bottleneck has moved from every plant to the slowest few.** On both sets, the hosts took 15 to 50% of the time of six to eight machines. In set B one of those was the largest plant:

| set B, median / p90 / p99, ms | receipts | releases |
| --- | --- | --- |
| The largest plant, with 20% stolen | 53 / 112 / 212 | 200 / 294 / 434 |
| A mate of it | 35 / 49 / 71 | 167 / 184 / 212 |
| A plant at the farthest site | 46 / 56 / 69 | 258 / 286 / 311 |

That plant has a fifth of the orders, so the fleet's p99 is about its p95. It also set the storm, in which it took twice as long as the others. In set A the largest plant was quick, and a small plant with 30 to 50% stolen set the storm.

So two things are left. The largest plant's own order must get cheaper, which it has by only a seventh. And even a sound machine misses 60 ms by about 10, so a wait must go: the beat's, or [the second sync](cheaper-orders.md).

## Wrong guesses and mistakes

- To save ten seconds, we set the delays while the plants were starting. Four sites saw each other 2 ms away and stayed one site for the whole run. That spoilt the run, and [found a real fault](bugs/longer-route-stays-one-site.md).
- We took the rise of the median hold to 195 ms for the cost of the beat. But a hold is timed at the last of 40 plants, so the fastest clock counts, and some were 50 ms ahead. With the clocks set it was 156 ms, on other machines and a later build. Every earlier figure for holds and catch-up may have that error.
- A lost machine leaves all other hosts waiting for its marker, with their records unwritten. It has now happened on two of three sets. A hold on `END/NN` at any other plant should let the rest finish, but has not been tried.
