# Photos are fetched while their shift is checked

## The problem

On the working day, a tablet's sync took 434 to 541 ms at the p99 until its plant had saved everything. The target is 300 ms, and the goal 120.
A trace at the tablet showed two steps in a row. The plant fetched, checked and committed the shift, and only then asked for the photos. So the tablet's link was idle for as long as the plant worked.
The tablet then took 5 to 16 ms to wrap each photo in a pack, with a hash and a try at compressing, while its machine was busy.

**The roofline** is the link. Five photos and a shift are 5.2 MB, which take 0.21 s at 200 Mbit/s. The closing seal, the handshake and the last photo's two syncs add about 20 ms.
So the goal of 120 ms cannot be met while "saved" includes the photos.

## Options

| option | outcome |
| --- | --- |
| The plant asks once it has checked the shift, and before it commits | Not built. It needs no new message, but checking is the part that waits for a core. |
| The tablet names its photos in its hello | Not built. In a storm the photos of all tablets would compete with the shifts that the plant has yet to ask for. |
| The tablet sends them unasked | Not built. The plant could not leave out those that it has, nor resume one. |
| The tablet holds photos back while any shift is being sent | Not built. A shift that waits for credit would make the plant give up on the photos. |
| **The tablet names them just before the last batch of its shift** | Chosen. The plant has asked for the shift by then, and the photos queue behind it on the link. The plant keeps no new state. |

The names are only a hint, so the old way remains the rule, and tablets of earlier releases use it. A tablet has the names from its own commits. After a start it reads them from its unsent packs, off the path of any sync.
A plant that logs its photos does not use the hint, since those photos would share a commit lock with the shift.

A plant that keeps photos apart now also takes them from a tablet as bare bytes, as it does from another plant.

## What it gains

One build ran `twinlaw fleet --working-day --tablets 200 --duration-s 40` on 32 cores, with both changes switched off or on. So the shares of the two are not known. Every answer was right.
In four runs the host took 300 s or more from the machine's cores, and those are marked. [Two runs and one marked run](tempo.md#full-cores-no-longer-lengthen-the-wait) also had the shorter wait for ticks.

| saved: median and p99, ms | seed 8101 | 8102 | 8103 |
| --- | --- | --- | --- |
| Photos after the shift | 311, 606 (marked) | 360, 590 (marked) | 287, 401 |
| Photos ahead | 295, 541 (marked) | 246, 352 | 250, 328 |
| The same with the shorter wait | 246, 311 | 254, 541 (marked) | 246, 303 |

The median is now within 20 ms of the roofline. **The p99 still misses 300 ms.** In the quiet runs a shift showed at the last plant after 139 to 152 ms, with a p99 of 328 to 352, with or without the change.
So what is left of the tail seems to be the admission of the shift on full cores, and not the photos.

Two later runs of `a7f21318`, which has other changes too, had a median of 254 ms and a p99 of 328 and 369.

## A wrong guess

We expected photos to cost the plants much processor time, with seven copies and three hashes on their way. In the profile of six plants, the threads that save and send photos took about 1% of the two cores.
At the largest of 40 plants, putting photos in the buckets took about 2% of the busy time. So we left those copies alone.
