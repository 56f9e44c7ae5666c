# Why the first 20 s of a shift change set its p99

## The problem

At `aabd7c5` the slowest hundredth of tablets all came in the first 20 s. The guess was cold connections. Once shifts were pushed
down a tree they should have reached the farthest plant in one crossing, and at first they took several.

## How we found it

We read the kernel's view of each long link (`ss -ti`) during a run. A link that had carried only ticks had a congestion window for
ticks, and an estimate of its rate of 7 to 29 Mbit/s. A shift of 450 kB then took several round trips of 210 ms. Each link carries a
shift only now and then, so it took many seconds for all of them to learn better.

Filling the links raised the sender's window but not the receiver's, which the kernel also grows only as data comes.

## What each change gained

One run each of 40 two-core plants at the reference rates, stopped after about a minute, with clocks up to 90 ms apart.

| build | catch-up, median | p99 | receipts, p99 |
| --- | --- | --- | --- |
| Relays alone | 500 ms | 2,884 ms | 74 ms |
| Single shifts keep to a few long links, and each of those is sent 4 MiB of filler when it opens | 459 ms | 1,409 ms | 54 ms |
| And the receiver opens its window at once | 319 ms | 1,081 ms | 47 ms |

What remained of the tail was all at the largest plant in its first 20 s, while its caches were cold. Spreading alone had a p99 of 319 ms.

## The choices

- **Filler costs bytes:** 4 MiB for each such link, once. Tablets' links get none, since they may be slow or metered.
- **The window is opened with `SO_RCVLOWAT`**, which Linux answers by growing the buffer. Setting `SO_RCVBUF` would switch off the kernel's
  own tuning, and is capped by a setting that an ordinary user cannot raise.
- A kernel that shrinks the window of an idle link still will. A link between plants is never idle for long, since it carries pings.
