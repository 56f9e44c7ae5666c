# The proof at full size

## The questions

One machine cannot answer these, since its packets are nearly free and 40 plants do not fit its cores. Each names the smallest fleet that can.

1. Is every answer right through a two-minute split and a power loss? [The last such run](full-size-with-fewer-messages.md) lost a machine, and read nothing back. The reference fleet, on 58 machines.
2. Do the changes for receipts and the storm gain on slow machines what they gain on the rig? The reference fleet, briefly.
3. Do thousands of reconnects from separate machines all come out right? One storm of the grown fleet on 1,000 machines, once question 1 is answered and the scripts are rehearsed.
4. What are the final figures, and how much do they differ between machines? Three sets of 58, and the grown fleet on 88.

## The answers

[The figures](../docs/performance.md) have the final runs. These are all the others.

| run | build | outcome |
| --- | --- | --- |
| A split and a power loss, on a slow set | `b026280d` | **Two plants never converged**, and their three mates answered no order for nine minutes. We restarted those two. Then 39 plants read everything back with one hash, and we stopped the slowest before it had. |
| A storm on that set | The same with counters, and no pacing | 81 s, with one host 25 s late. Unchecked. |
| 300 s with eight settings of the beat | The same with probes | No setting gained at the p99. Unchecked. |
| 160 s on a quick set | `ad7afc41` with probes | Void. The command came 140 s late. |
| A split and a power loss on that set | `2c3b80fb` | Converged in 24.7 s, and every answer was right. During the split, receipts' p99 was 1.1 s, behind releases that could not be answered. |
| A storm on that set | The same with counters | 52 s, with a p99 of 901 ms for receipts. Unchecked. |
| 112 s on that set | `ad7afc41` with probes | p99s of 68 ms for receipts, 279 for releases and 233 for holds. Unchecked. |
| A site destroyed at 300 s, on set A | `f0ba5f84` | Its tablets were served elsewhere in 2.3 s, and receipts' p99 was 86 ms. **That is without the largest plant, whose orders are unchecked:** we overwrote its records before we had them. We also did not cut the site off, so its peers heard the connections close. |

1. The answers were right, but the first run found two faults that no seed had: [wanted ticks passed for a flood](bugs/wanted-ticks-pass-for-a-flood.md), and [orders waited for keepers that lag](bugs/orders-wait-for-keepers-that-lag.md). Both needed a plant too slow to catch up at once.
2. The runs cannot say. Sets of machines differ by more than the changes do, and only trials that switched settings within one run could compare anything. [Those](where-a-receipt-waits.md) mostly ruled changes out.
3. Yes, on 500 machines, which was the most that could be had. All 250 million patches of 5,000 tablets were read back, and 60 plants had one hash. The largest plant was overloaded, so 8.8% of all orders were refused and sent again. No hold was.
4. Service is on the edge of sound: two sets of three. The medians of the sets agree within 6%, and the p99s differ by up to a third.

## Wrong guesses and mistakes

- We took the earlier split's 31 s for the design's figure. On slower machines the same design never converged. One run on one set proves little.
- Short probes flatter. The first 112 s of a run on a quick set gave receipts of 68 ms, and whole runs on other sets gave 94 to 121.
- A few tablets ended with up to 88 MiB. Those that we looked at were the ones that keep syncing to learn that the run is over, and they were measured at once. On one machine a tablet fell from 54 MiB after a large sync to 5 when idle. The generator now waits 5 s first, which has not been run at full size.
- With a split and a lost plant in one run, the report's longest catch-up for the lost plant was 23.9 s, from the second in which the split ended. The 1.8 s is from the seconds in which the plant was down.

## At ten times the reference fleet

This is reasoning, not measurement. Every plant imports everything, so at 2.5 million patches a second imports alone take
half a core or more. But ticks break first. The wait for a tick stops growing at 40 ms, so 400 plants
make about 8,000 a second. Relays spare each plant the packets, but it still checks and commits every tick, which takes a whole core.
