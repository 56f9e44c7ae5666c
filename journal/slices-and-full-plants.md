# Work lists: stored frames, and the plant with time to spare

**Problem.** On the reference fleet catch-up had a p99 of 1.1 s, of which the list took 950 ms. Earlier entries had blamed the size of late lists and the tablets' machines.

## The tail was the plant

We sorted the 3,000 syncs of the run at `820a0fe4` by their bytes, by the tablet's machine and by the plant. The times are from the reconnect until the list was readable.

| syncs | count | tenth percentile | median | p99 | over 550 ms |
| --- | --- | --- | --- | --- | --- |
| Under 0.5 MB | 731 | 132 | 226 | 679 | 32 |
| From 2.5 to 3 MB | 112 | 316 | 492 | 1,128 | 39 |
| At the largest plant | 600 | 266 | 522 | 1,318 | 275 |
| At its emptiest mate, with tablets on the same machines | 62 | 140 | 218 | 543 | 0 |

Size adds about 75 ms for each MB. The rest of the tail was the largest plant and a few plants on slow machines, whose cores were nearly full. The tablets' machines were over 90% idle.
So we went at the plant's work, and at which plant does it.

## Slices

The parts of a lot lie together in each pack. A plant used to expand those frames, hash them for proofs, and encode each run again. It now sends each frame that has only wanted runs as it is stored, with its pack's head.
The head already has every frame's hash and the seal, so the tablet checks one signature for the slice and logs the bytes as they came.

Three earlier entries had turned this down, since a tablet would hold runs that are not on its list. That holds only for frames at the edge of a list, and those now go in compact form as before.

| option | why not, or why |
| --- | --- |
| Tune the encoder | Of 28 ms for an early list, no function took over 2 |
| Slice only tablets' packs | The plant would not even expand them, and orders compress far better in compact form. But orders are five sixths of a cold part's runs, and a run is what costs. We estimated half the gain. Not built |
| **Slice ticks too** | Chosen. The plant expands a tick's frame only to find the plans that it cites, and any adopted run |
| Log a slice as one frame, like a compact chunk | Reading one part would decode 17,000 measurements. A slice keeps its frames, so the cache of frames works as for any pack |

These are runs of the `work_lists` example in turn, on a loaded machine. The later build also has the smaller changes below, but no link-time optimisation.

| processor time, ms; each run | before | after |
| --- | --- | --- |
| Plant, early list | 32, 26, 31 | 12, 12, 14 |
| Plant, late list | 123, 107, 110 | 78, 76, 68 |
| Plant, late list, every lane prepared | 74, 58, 69 | 32, 35, 35 |
| Tablet, early list | 37, 34, 34 | 28, 24, 27 |
| Tablet, late list | 166, 168, 148 | 121, 116, 114 |
| Tablet, eight first readings after an early list | 13 | 6 |

[On a quiet machine](../contributing/benchmarks.md#a-whole-work-list) the plant's times were much the same, but **the tablet's gain did not show**: 38 to 48 ms early, and 174 to 211 late.
That kind of machine had given higher times for a tablet [before](lists-as-sent.md), and we still do not know why.

**What it costs.** An early answer is a quarter longer and a late one 8%, since stored frames spell out every parent's id. That is 3 to 5 ms at 200 Mbit/s, and 30 to 50 ms at 20.
A list whose parts are scattered over their packs gains nothing, and nor do archived parts. Each slice repeats its head, so frames that are shorter than two heads still go in compact form.

## Referring by load

A plant referred tablets only when syncs queued. In an ordinary shift change none queue, and yet a list took over twice as long at a full plant. So during a shift change, plants now tell their mates how full their cores are.

| signal | why not, or why |
| --- | --- |
| The time that its last lists took | A plant that refers every tablet learns nothing more, so it must serve some slowly to find out. Those would set the p99. Not built |
| A small probe job | A thread that has slept gets a core at once, so it would show little. Not built |
| The process's own processor time | Built first. On the fleet it missed the worst machines, whose hosts took up to half of their time |
| **The greater of that, and how little its cores were idle** | Chosen. Plants that share their cores report the same, and refer nobody |

In the first run with this, plants 180 ms apart wrongly took each other for mates, and referrals took saving from 60 ms to 600. So a referral for load now needs a mate within 20 ms, and a tablet whose link opened within 80 ms.

The two sites that were unharmed in that run had saving at a median of 55 to 77 ms and a p99 of 109 to 163, by the tablets' machine. Their lists then took 59 to 77 ms more, with p99s of 216 to 289, against 229 and 950 for the whole fleet before.
That run also had slices and far fewer packets, and its machines were half idle, so **the shares of the three are not known.**

## Smaller changes

| change | gain, from profiles |
| --- | --- |
| Runs of one height are told apart by 48 bits and not 16 | 800 tablets' runs on one base made false twins, and each decoded two chunks again after the last byte. That was 3 ms of a mean late list |
| A first pack is not decoded whole to learn whether it has runs | 3 ms before a shift of 2,500 parts goes up |
| The ages of orders are asked for beside the last fetch | One round trip. Not timed |
| Up to three long answers run at a higher priority | Not timed |
| Six steps of long answers may be out, and not two. A step compares 1,024 lanes, and not 256 | Not timed alone |
| No lane is prepared in a flood | 3% of a median plant's cores in a storm |
| Witnesses share a tick while hand-overs keep coming | Their ticks were about 8% of an import from tablets |
| A run starts with the last run's shapes | Scanning went from 0.74 of hashing's time to 0.55 |
| Spelling out a stencil's four usual slots | None that we could see, so it was dropped |

## Other shapes

`benchmark/small-syncs` ran three times for each build on a quiet machine. Beside 300 tablets that fetched one assembly, the slowest small sync took 3,533 to 3,768 ms at `7f7db13`, and 47 to 90 ms after.
Beside 70 slow downloads both builds took 10 to 28 ms. So that row does not show the old fault, probably because the sockets' buffers took the 2 MB whole. Only [the simulator](bytes-in-flight.md) shows it.

With 200 tablets of 2,500 parts each, catch-up's p99 was 3.97, 3.33 and 3.62 s at `7f7db13`, and 1.91, 1.98 and 1.76 s at `0d994054`. That is 1.9 times as quick, and **misses the 3.**
Those runs lasted 7 s and were stopped in their checks, which take minutes. The profile is flat at both ends.

**Connected tablets.** 900 of them sent 300 values a second to three plants, of which one had 600 links, as the reference fleet's largest would. The plants used 0.23 to 0.30 of a core on a loaded machine, and every answer was right.
All walks over the links together took under a tenth of that. From the profile, we estimate that 3,000 tablets with a value every five seconds add 0.1 to 0.2 of a core at each of 40 plants. That was not run.

## What is left

- A list's first byte leaves about 40 ms after the call. The handshake, the locators of 20 lanes, and the round trip for a list that has grown take about a third each. All three could overlap.
- A late list is mostly orders on busy lanes, which slices do not touch. At the tablet their cost is flat: signatures 17 ms, hashing 12, zstd 8, and admitting 15, all of that after the last byte.
- In a storm, a sync's answer can wait 10 s for a second plant to have its shift, since mates pull in the fleet's one order. Its list is readable meanwhile.
