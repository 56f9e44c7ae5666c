# Carrying a recall into every lane

A `void` reached only the parts that an order named. A value that was on an offline tablet at the time, or an old file that was loaded
again, still supported a release. A lane is read by itself, so a recall has to become a void in each lane, and someone has to write them.

## Safety does not depend on the sweep

The tick that judges a release first writes the voids that the lanes it read are owed, and judges it again. So the sweep may be slow,
and can run at low priority. What is owed is taken from all that the plant holds of a lane, also runs that are still spreading.
Otherwise a release would be accepted on the settled values, and be an escape a moment later. A recall that is only deferred makes the
release wait, and gets no void: if that recall never came, no order could end it.

## Who writes

Only the last of these was built. The others were set aside by reasoning, and have no figures.

| option | why not |
| --- | --- |
| Every plant writes what it finds owed, as for revocations | All find the same lanes at the same moment, so 40 plants write 40 voids a lane. |
| The plant that took the recall, and for later values the plant that a tablet gave them to | Either may die, so the others must look anyway. |
| Lanes shared out by a hash | It is faster, but every plant must admit every void, so the load on all of them is 40 times that of one writer. |
| The least id in reach | A plant with a full disk is in reach and writes nothing. |
| **The least id at once, and each other after 2 s of silence for each plant ahead of it** | |

Silence is read from the log, where a sweep's orders are known by their keys, so no message was added. The cost is that every plant
looks at every lane of the gauge.

## Finding the lanes

The catalogue already knew each lane's gauges, so it gives the lanes that were there when the recall began. Searching it again for later
values would cost a million rows each time, so those come from a skim of the new log. A lane is passed only when it has been seen to owe
nothing. That makes a failed order, a crash and a takeover the same case.

As first specified, an ended recall was owed a void by any lane that had the gauge. A gauge that is back in use would then have put a
useless void on every part for ever. It is now owed only by a lane with a value that is dated before the end.

Until a commit touches the lane of recalls, the sweep costs a commit one look-up in memory. A tick with a release also opens that lane.

## Figures

Real processes of the development build shared 24 cores with other work, at a load of about 100. Each part had one value by the gauge. One
client sent holds to the plants in turn, 20 ms apart. These are single runs.

| fleet | parts | voids written | time | holds before: p50, p99 | during |
| --- | --- | --- | --- | --- | --- |
| 40 plants | 10,000 | 10,000 | 8.9 s, until all 40 said `applied` | 13, 37 ms | 26, 116 ms |
| 3 plants | 1,000,000 | 910,336 when the run was stopped | 330 s | 12, 28 ms | 14, 35 ms |

That is about 2,800 voids a second. One order of 64 is in flight at a time, and the next is looked for only once the keepers have it.
Overlapping the two should be faster, and was not tried, since releases do not wait for the sweep.
