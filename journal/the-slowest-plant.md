# The slowest plant sets every p99

## The problem

A shift has caught up when the last of 40 plants shows it, so one slow plant is enough. At `84fe7cc` the median catch-up was 0.42 s and
its p99 3.1 s. The slow shifts came in bursts of about ten seconds, and we had not found out why.

## How we found it

A trial build logged, every two seconds at each plant, how long each class of job had waited and run, how long the commit lock had been
waited for, and how much time the machine had lost to its host. We ran the reference shift change on it for 340 s, and sorted those lines by their
greatest wait. Three causes stood out.

| cause | what the log showed |
| --- | --- |
| A long merge of the index | At second 330, at every plant at once, because all indexes grow alike. Merges ran ahead of shifts and were charged to their allowance. At the slowest plant a shift waited 5 s for its turn. |
| A hub on a poor machine | Two of the three plants that were shortest of time were hubs. One lost up to 1.4 of its 2 cores to its host. Hubs were chosen by id, so it stayed one. |
| Keeping | Each tick went straight to four keepers, though two make a quorum. A small plant made up to 230 commits a second, about half of them for that. |

We also found a fault in our own method. To build faster, the programs for all earlier runs of version 0.2 on separate machines had been built with
`lto = "off"` and incrementally, which leaves even small functions as calls. With the release profile, the mean small plant went from 0.59 of a core to 0.52.

## What changed

- **A long merge has the lowest share**, and a job of its own, so that it cannot hold up a checkpoint. Short merges still go first. Without them a storm would
  pile up hundreds of segments, and every look-up reads each.
- **A strained plant is spared**, as the largest already was. It is no hub or relay, it is the last to be asked to keep a tick, and it refers a tablet when
  it is serving another. The scheduler already measures strain: on a sound plant its allowance stayed at every core, and on the poor ones it was 15 to 40%.
- **A hub stays a hub** until it cannot be. Otherwise a plant that had been relieved would take the work back, and be strained again.
- **A tick goes straight to three keepers**, a quorum and one spare. We did not try two, since each answer would then wait for the slower of them.

These went in together with [cheaper ticks](cheaper-imports.md) and [orders](order-cost.md), so the run cannot say what each gained by itself. What it does show is that
the bursts are gone. Both runs are on one set of machines, and were stopped unchecked.

| | `70a9266`, worst 10 s of 340 | `1450dab`, p99 over 548 s | the same, worst 10 s |
| --- | --- | --- | --- |
| From saved until at every plant | 5.5 s | 377 ms | 819 ms |
| Hold at every plant | 1.4 s | 287 ms | 459 ms |

## What did not work

| tried | result |
| --- | --- |
| Huge pages for a plant's heap, on every second plant of one run | No difference: 0.53 of a core with them, 0.51 without. |
| A busy plant refers every tablet | The simulator's check of P7 failed at once. A sync with nothing to fetch took two round trips. |
| A floor of a quarter of the cores for bulk work, in place of an eighth | It was meant to get shifts past a merge. In a storm it raised the median receipt to 143 ms. Moving the merges was the cure. |
