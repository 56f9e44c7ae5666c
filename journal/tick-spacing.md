# Ticks are spaced, and bundled for far plants

[A wait that follows the fleet](tempo.md) and [relays by site](relays-by-site.md) have since replaced this rule.

**Problem.** Every plant receives, verifies and stores every other plant's ticks. On 19 two-core machines, half of the largest
plant's work was for those: 1,700 a second, of two orders each ([shift-change-speed.md](shift-change-speed.md)). Fewer ticks
cost less, but an order waits for the next one.

**The rule.** A plant leaves 1 ms between ticks for each other plant, up to 40 ms. Sixteen waiting orders do not wait out the
gap. Ticks for plants that are 30 ms or more away go in a bundle every 60 ms, unless that plant is a keeper.

## On separate machines

19 two-core machines at four sites, with 4,000 orders and 250,000 patches a second for 60 s, shortly before `c99e451`. These are one
run each, and the processor time that hosts took away differed several times between them.

| gap | bundles | receipts p50 | receipts p99 | holds p99 | a small plant's machine is idle |
| --- | --- | --- | --- | --- | --- |
| 10 ms | no | 28 ms | 343 ms | 7.6 s | 61% |
| 10 ms | yes | 22 ms | 170 ms | 1.16 s | 56% |
| 28 ms | yes | 30 ms | 101 ms | 394 ms | 73% |

## On one quiet machine

[The rig](../experiments/spreading/README.md) at `7d8f697`: 13 plants on two cores each of a 32-core AMD EPYC, at four sites,
with the same rates for 8 s. Each cell is the median and range of three runs, and all passed their checks.

| gap | bundles | receipts p50, ms | receipts p99, ms | holds p99, ms | processor seconds: median plant | the largest |
| --- | --- | --- | --- | --- | --- | --- |
| 4 ms | yes | 9.7 (9.7 to 10.0) | 30 (30 to 30) | 184 (184 to 221) | 7.5 (7.5 to 7.6) | 9.0 (8.7 to 9.0) |
| **12 ms, the rule** | yes | 13.8 (13.3 to 13.8) | 34 (33 to 34) | 188 (184 to 193) | 5.0 (4.5 to 5.1) | 6.3 (5.7 to 6.4) |
| 24 ms | yes | 20.5 (20.5 to 21.0) | 45 (45 to 45) | 205 (201 to 209) | 4.1 (3.8 to 4.2) | 5.5 (5.2 to 5.6) |
| 12 ms | no | 12.8 (12.8 to 13.1) | 25 (24 to 25) | 139 (139 to 143) | 5.2 (5.0 to 5.4) | 6.8 (6.5 to 7.1) |

## Why this rule

A third of the gap takes 4 ms off receipts, for half as much processor time again. Twice the gap saves 18% of that time, and
adds 11 ms to the p99. So with cores to spare, the rule is near the bend. On the separate machines the longer gap had the
better tail, since only spare capacity helps when a host takes the processor away.

**The two rigs disagree about bundles.** On one machine they add 9 ms to receipts' p99 and 50 ms to holds', and save 4 to 7% of
processor time, which is about the noise. A packet on loopback is cheap, and those between the separate machines went through a
tunnel. Bundles stay because their cost is inside the goals of 50 and 300 ms, and the run without them missed by seconds. That
is one noisy run, so the case for bundles is weaker than the case for the gap.
