# Shifts are pulled, not pushed down a tree

[Relays by site](relays-by-site.md) have since replaced both options below.

**Problem.** A tablet's shift must reach every plant, and a fifth of all shifts enter at one plant, which also takes a fifth of
the orders.

**Options.** Both were built.

- *Pull.* A plant announces a shift to its three nearest plants, and to the rest 150 ms later. Each fetches it from the least
  busy holder, twelve shifts at a time, and first those that an order waits for.
- *Push tree.* The first plant sends the shift unasked to its own site and to one plant of each other site, which passes it on
  there. Sites are guessed from round trips. What has not come 400 ms after its announcement is pulled.

**Measured** on [the rig](../experiments/spreading/README.md) at `7d8f697`: 13 plants on two cores each of a quiet 32-core
AMD EPYC, at four sites 35 to 210 ms apart, under 4,000 orders a second. The shift change is 40 tablets in 8 s. The storm is
120 in one second, with costs counted over 6 s. Each cell is the median and range of three runs, and all passed their checks.

| | shift change, pull | push | storm, pull | push |
| --- | --- | --- | --- | --- |
| Until every plant shows a shift, p99, ms | 418 (401 to 418) | **205** (201 to 205) | 1,770 (1,638 to 1,999) | **655** (483 to 967) |
| Until all tablets have caught up, s | | | 2.55 (2.39 to 2.67) | 2.31 (2.09 to 2.54) |
| Longest wait of an order for patches, ms | 483 (459 to 524) | **262** (233 to 287) | 1,180 (868 to 1,344) | **295** (295 to 475) |
| The largest plant sends, MB | **39** (36 to 41) | 51 (48 to 53) | **70** (65 to 74) | 123 (121 to 124) |
| All plants send, MB | 341 (340 to 341) | 349 (348 to 350) | 820 (818 to 821) | 836 (835 to 859) |
| The largest plant's processor time, s | 6.3 (5.7 to 6.4) | 6.5 (6.2 to 6.7) | 6.7 (6.6 to 7.0) | 6.4 (6.3 to 6.8) |
| Its receipts, p99, ms | 30 (29 to 33) | 31 (30 to 34) | 89 (80 to 115) | 122 (102 to 153) |
| All receipts, p99, ms | 34 (33 to 34) | 35 (34 to 35) | 100 (96 to 111) | 98 (98 to 100) |

**Push is quicker.** It crosses the longest link once, where a pull crosses it three times: to announce, to ask and to send.
It costs the largest plant a third more bytes, and three quarters more in a storm, but no processor time that shows.

**Why pull stays.** Its 0.4 s is well inside the catch-up goal of 1.5 s, so the gain meets no target that was missed. A push
tree also needs all of pull behind it, for plants that were away or were guessed into the wrong site. And a pushed plant cannot
choose how much comes or in what order: past 128 queued shifts the variant drops what it has already received.

**Not known.** This storm is a twenty-fifth of the reference one, and never fills that queue. Links had no cap on their rate,
which favours push. With ten plants to a site, the first plant would push twelve copies, not five or six. If catch-up in an
ordinary shift change must get shorter, pushing while few shifts are spreading is the thing to try.
