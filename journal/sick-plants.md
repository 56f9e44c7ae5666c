# Sick plants, and stops that fail no order

## The problem

A dead plant cost the others nothing, and a sick one did. A driver ran six plants at two sites 20 ms apart, with 150 orders a second, small syncs and
5,000-patch shifts, and harmed one plant. At `cb3e7c20` a hung disk passed `/health` for good and kept its tablets. At the sound plants, a release that rested on a new
shift took up to 11.8 s, and a sync up to 10.2 s. A plant that was cut off took 6.5 s to answer a hold.

All of these waits took a ping for proof of health. The reports on a shift waited for every plant in reach, and only the nearest plant was asked for a second copy.

## What was chosen

**A plant judges its own disk.** Every write and sync passes one wrapper, which keeps the oldest call that has not returned and a count of the log's syncs. While both stay
the same for 2 s, the plant is stalled. It says so in one optional message, and a stopping plant sends the same message.

| measure | why it was not taken |
| --- | --- |
| The age of the oldest commit job | Jobs queue for seconds in a storm, so every plant would be sick at once. |
| The longest single fsync | A long merge of the index syncs for seconds while commits go on. |
| A probe that writes now and then | An idle fleet should write nothing, and the first real commit shows as much. |

Those three were ruled out by reading, and not built. Refusing orders comes 3 s after the loss of roles, and only if a fit plant is in reach, since a caller that has nowhere else to go gains nothing from it.

**The others do not rely on that word.** A plant with a slow line or no hearing cannot know that it is the sick one, and 2 s is too late for a release anyway. So whoever waits asks
around: a sync asks further plants for its second copy, and an order's plant canvasses all plants for the shift. Both use the existing hand-over, so plants of `cb3e7c20` answer too.
Settling was never needed for a right answer, only to keep ticks from waiting behind shifts.

- Shorter timeouts in the tree would have been simpler. But a hub cannot tell a sick neighbour from a neighbour with a sick child, and each change of the tree stops reports for 1.5 s.
- The tallies that the status already used tell a sick plant from a storm: asking is allowed only while most plants keep up.

**A wrong guess.** The first canvass passed over any minority. A site behind one slow line is a minority too, and each of its plants then fetches a copy of its own over that line.
Now a whole site is never passed over, and canvasses rest after a site was late. In the simulator, 30 awaited shifts cost such a site 6.4 MB with no canvasses, and 9.1 MB with a rest that doubled and that any timely canvass reset. Growing it eightfold gave 9.0 MB, since a canvass that began as a rest ended was mostly timely. So only time resets the rest, which grows fourfold. That gives 8.1 MB against 6.2, and misses the aim of a quarter more, so its test is left out as an open bug.

**A mistake:** at first, a dead broker made a plant think that it was cut off, and 51 of 246 holds said `copies: 1`. Links through a broker now keep their time to come back, as long as any plant is heard.

**Holds at a plant that is cut off** stop waiting for silent keepers after 1.2 s. A pause of all keepers looks the same, so a plain hold can then say `copies: 1` where it used to wait. The hold is
in force either way, and `min_copies` still waits. [A later change](paused-or-cut-off.md) tells the two apart, and mends the slow hub and the plant that is not heard.

**Draining** follows the checks that `/health` has had. A fixed wait would slow every test and every stop by hand, and no wait would fail orders behind a balancer. The first version took the longest
recent gap for the period, and one stray check made a stop take 17 s. It now takes the second longest.

## Figures

These are the longest waits at the sound plants, in ms, from one run of each with a fault of 12 s. Both programs ran at the same time, each on four cores of a machine that was 74 to 95% busy.
`cb3e7c20` was a release build and the new program a debug build.

| the harmed plant | a release after a shift: `cb3e7c20` | now | a sync: `cb3e7c20` | now |
| --- | --- | --- | --- | --- |
| None | 106 | 107 | 47 | 62 |
| A hub whose fsync hangs | 5,329 | 387 | 4,995 | 216 |
| A leaf whose fsync hangs | 5,303 | 420 | 879 | 202 |
| A hub whose fsync takes 200 ms | 1,675 | 424 | 655 | 223 |
| A hub with lines of 20 kB/s | 11,055 | 1,545 | 4,730 | 224 |
| A leaf with such lines | 9,219 | 1,172 | 1,956 | 189 |
| A hub that hears nothing | 6,125 | 811 | 2,777 | 231 |
| A hub that is not heard | 1,919 | 818 | 43 | 203 |
| A hub that is silent 2 s in 5 | 3,513 | 646 | 208 | 231 |
| A hub that reaches only its site | 670 | 782 | 68 | 99 |
| A hub that runs a tenth of the time | 147 | 219 | 108 | 196 |
| A hub that is paused 300 ms each second | 279 | 366 | 228 | 222 |
| Two plants split off | 2,434 | 825 | 756 | 218 |
| Each plant restarts in turn | 2,036 | 303 | 62 | 86 |

The table is from before the last change to the rest. The hub with slow lines misses the target of 1.5 s. An earlier run, on a full machine, gave 1,820 ms there. At the two plants that were split off, the longest hold fell from 6,565 to 1,525 ms.
In the simulator, a plant with a hung disk is stalled and its tablet is served elsewhere within 3 s. The changes were not timed one by one.

A rolling upgrade from `cb3e7c20`, with one rollback, took eight restarts of six plants in a shift change of 24 s with 1,000 orders a second. Every answer was right, no order was sent twice, and every
receipt had two plants and two sites. Each column is one run of a debug build on an overloaded machine. Catch-up and holds count until every plant shows them, also a plant that is restarting.

| p99 | with the upgrade | with none |
| --- | --- | --- |
| Receipts | 328 ms | 217 ms |
| Releases | 434 ms | 328 ms |
| Reconnect until saved | 385 ms | 475 ms |
| Catch-up | 4.98 s | 0.82 s |
| A hold at every plant | 5.37 s | 0.23 s |

[Three later runs](rolling-upgrades.md#an-upgrade-during-a-shift-change) had a quiet machine and the full load.

## What is left

- With a slow line at a hub, plain releases take about 1 s until the hub has yielded, and a release after a shift pays that twice. The hub needs 700 ms of late pings to yield.
- Orders that a stalled plant had already taken wait until its disk answers.
- A plant that hears the others and is not heard took them for alive, so its own holds waited 6 s. [That has been mended](paused-or-cut-off.md).
- A read that hangs is not seen. A plant that stalls and a slow site at once cost an order up to 5 s.
