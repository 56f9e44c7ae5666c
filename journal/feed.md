# The feed: read what the scheduler has folded, and stand back in a flood

## The problem

A subscriber slowed a flat-out import by about 11%, where a tenth is allowed, and took 13 to 14% of a plant in shift change.
Trying long lanes showed worse. Readers kept lanes with their runs, in 128 MB. Once the busy ones no longer fitted, the feed
loaded them again for each change, and an escape was heard up to 39 s late.

All figures are from a shared 32-core AMD EPYC, with [these commands](earlier-figures.md#recalls).

## Long lanes

| option | outcome |
| --- | --- |
| A larger cache for readers | Not built. A run takes about 800 bytes, and the scheduler already holds the same states. |
| Give readers clones of the scheduler's states | Not built. While a clone lives, the next patch copies all of its lane's measurements. |
| Read the scheduler's folded lane under its lock | Built |

The difficulty is that a folded lane keeps settled runs apart from spreading ones, and a reader does not know which are which.
In a lane that the scheduler uses, a reader leaves new runs pending, which is always safe. In any other it presumes them settled,
and the scheduler loads the lane once more if that may have been wrong.

| 20,000 parts, Zipf 1.1, 60 s, with a subscriber and 200 readings a second | before (`0f0855c`) | after |
| --- | --- | --- |
| Longest until an escape was heard, each run | 5.5, 25 and 39 s | 0.11, 0.33, 0.52 and 0.79 s |
| The plant's cores in the last ten seconds | 2.6 to 3.1 | 1.7 to 2.3 |

The load average was 35 in the first run before, and 230 to 500 in the others. In one profile the API's threads had 4,528 samples
early and 4,947 late. The scheduler's went from 4,831 to 7,759, while twice as much was imported; we did not look into that.

A listing is of one frontier, so it still loads a lane that has changed since. The catalogue's sweep skips such a lane. The
catalogue's thread has the lowest priority and now takes locks that ticks want. We did not measure what that costs an order.

## Shift change

A subscriber was woken by each of hundreds of commits a second. Changes are now gathered for 50 ms, and a lane that an order has
just changed is still folded. Its share of the plant was then 5% and 6% in two runs. That compares alternate half seconds with
and without it, while the 13 to 14% came from a profile.

Gathering made most pages large enough for the thread of low priority, and the longest of 20 escapes took 0.15 to 0.66 s. With
pages up to 1 MiB of log at normal priority, it took 0.10 to 0.31 s.

## A flat-out import

No cost for a change is low enough at 110,000 lanes a second, and the feed lost ground whatever its priority. So while the log
grows that fast it makes one page of one pack a second. In one traced import it judged 800 of the 160,000 parts before the end.
The price is stated in the manual: in a flood, an escape is heard late.

| 20 million patches onto 100 million, two pinned cores | time with a subscriber over time without |
| --- | --- |
| Before, five pairs | 1.25 (0.68 to 1.30) |
| Before, seven pairs while the load average rose to 270 | 0.97 (0.77 to 1.22) |
| A full page each second, four pairs | 0.64, 1.09, 1.13 and 1.06 |
| One pack each second, ten pairs | 1.035 (0.80 to 1.33); fastest runs 1.03 |

**Wrong guess:** that pinning and alternating would remove the noise. Other work still runs on those cores, and the second row
would have passed the old build. The CPU time also misled us at first: it was read after the tablets had been stopped, by when
the feed was catching up.
