# A hub on a slow line

**Problem.** When one hub of twenty plants dropped to 1 Mbit/s, releases at the other sites took four times as long. [Five earlier rules](one-round-trip.md) had failed.

**What releases waited for.** A tick goes straight to two plants at the next site, for its second copy, and to all others through its hub. Those two name it in their echoes at once.
So every release that asked them waited for the slow site's ticks to get through the slow hub.

A scripted test has twelve plants at four sites, and narrows each line out of one hub to 12 kB a second. These are its slowest releases at another site, from 4.3 s after the fault, in virtual time. With no fault they are under 190 ms.

| each row adds to the one above | ms |
| --- | --- |
| A hub pings the other hubs every 250 ms while it relays, and steps down if most answers stay 100 ms late for 0.7 s | 1,179 |
| **It says so on the bulk channel too** | 446 |
| A keeper relays a tick that the tree has not brought within 42 ms | under 190 |

The first row decided after 1 s, but its mates heard of that only 4 s later, since the word waited behind the ticks. That may be what spoiled the earlier rules too.
A hub does not step down in a flood, or if a mate has done so within two minutes. A site whose whole line is slow would otherwise pass the work round, and send its last seconds again each time.

With twenty real plants on a busy machine, in one run of the second row, releases elsewhere took 164, 278 and 743 ms at the 50th, 90th and 99th percentiles. Before the fault they took 157, 240 and 247.

**The third row** was first left out, since keepers then also relayed ticks after a split, and would have done so in an overload. Without it the 90th percentile was 289, 352 and 491 ms in three later runs, where twice the usual is about 470.
A keeper now relays only for a writer that has stepped down for its line, or whose pings are 100 ms late, and never in a flood or a backlog. Three runs then had 234, 237 and 234 ms, as before the fault, and p99s of 279 to 426 ms against 846 to 968.
