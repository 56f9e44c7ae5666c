# Work lists: logged as they were sent, and served from kept ends

**Problem.** Late work lists set the p99 of catch-up. A plant and a tablet each spent about four times their floor on one, and both were to be halved.

**That was missed.** These are medians of three runs of the `work_lists` example on a quiet 32-core machine, with `7f7db13` in turn. Each run is the mean over 12 tablets, with folders in memory.
The later build also has encoding 2, the new scheduler and the new commit, so not all of the difference is this entry's.

| ms, with the range | `7f7db13` | after | ratio |
| --- | --- | --- | --- |
| Plant, early list | 35 (31 to 37) | 26 (25 to 32) | 0.75 |
| Plant, late list | 114 (103 to 131) | 95 (88 to 109) | 0.83 |
| Plant, late list, every lane prepared | 92 (79 to 94) | 61 (55 to 63) | 0.66 |
| Tablet, early list | 69 (63 to 71) | 48 (44 to 49) | 0.70 |
| Tablet, late list | 304 (296 to 334) | 206 (193 to 217) | 0.68 |
| Tablet, the largest list | 832 (757 to 888) | 519 (482 to 595) | 0.62 |
| The longest prepared sync, by the clock | 309 (258 to 310) | 195 (189 to 201) | 0.63 |

A late list takes 1.8 MB of the tablet's log where it took 4.3. Its answer is 3% longer. The plant's first two rows overlap, so those gains are not certain.

The figures below are from profiles of a mean late list on a loaded machine, built without link-time optimisation. They are what each step cost before and after, and no change was timed alone.
In that build the tablet went from 271 ms to 149. **Why the quiet machine shows 206 is not known.**

## The tablet

| change | before, ms | after |
| --- | --- | --- |
| Chunks are logged as they came. No item is encoded, hashed into a tree or compressed. | 79 | 4 |
| Eight signatures are checked at once, one in each lane of AVX-512 | 51 | 13 |
| A usual order is skimmed and not decoded, and its id is hashed from its bytes | 32 | 11 |
| The checking thread works out a chunk's facts and drops each run at once | 32 | 4, and 6 on those threads |
| A parent that the chunk itself resolves is left out of the facts, and vouching walks indexes | 32 | 9 |

**Signatures.** A batch check accepts signatures that the strict one refuses, so it was never an option. Each lane works out the same point that the library would, and only confirms. That takes 7 µs a
signature, against 19 for the library and 9 to 12 from tables. The first version took 9 to 12 µs, before it had a squaring of its own and chose multiples by vector comparisons. A processor without IFMA gains nothing.

**What logging as sent costs.** Reading one part decodes its whole chunk. Eight first readings took 11 ms and now take 16 to 20. A tablet's cache of frames grew from 768 KiB to 4 MiB, and a rest empties it.
Where a lane's runs lie in many chunks, as with hundreds of writers or with news on many lanes, the first status would decode every chunk for every lane. The plant marks those chunks, and they are cut into frames as before.
Logging frames without compression was the other option. It would have saved less, and made the log larger.

**A hidden second decoding.** The check of former lanes read on to the end of the log. If the answer was admitted meanwhile, the sync waited while one thread decoded all of it again. That showed in a storm's
profile. A check now reads only as far as the log went when it began.

## The plant

Reading, proving and encoding a run costs about 5 µs, and no step is over a fifth of that. A quicker encoder and a quicker expansion of abridged ticks took a prepared list from 101 ms to at best 85.
So the runs after a lane's last block are now kept too, with a proof for each of their writers. That took it to 61 ms, for 2% more bytes.

| option for the ends of lanes | why not, or why |
| --- | --- |
| Blocks of 128 runs | Each repeats its writers and ids. We estimate 15% more bytes. Not built. |
| Kept runs, with the proofs chosen for each answer | It must keep each run's writer and parents, and walk them again. Not built. |
| **One end for each lane, made again when a tick's sample meets it** | Chosen. We estimate 2% of a core, so a plant does it only for a minute after a list has changed. |

`--prepared` flatters this: its ends are whole, where a running plant's lack about 128 runs. A plant that has just started has none.

An early list is mostly cold parts, which nothing keeps. Sending their stored frames is the one design that we see halving it. It was not built, since a tablet would need the frames' stencils and must not keep unlisted runs.

## Turns

An answer for a busy lane counted as midway through a batch for as long as the lane lasted. So it never gave up its turn, and went on being made while its link was full. It now does neither.
Each answer also gets a first turn of about 100 kB before any other's second. A unit test shows the order, and no fleet was timed for it.

## What is left

- **A few patches on each of many parts is no quicker.** In a storm of 200 tablets with 2,500 parts each, `7f7db13` had synced 179 to 200 tablets at the second progress line and the later build 38 to 84.
  Both had all by the third, two seconds later. The runs were cut off before their reports, so there is no closer figure. Such a list costs a plant about 80 ms in jobs and 26 ms on its core thread, with flat profiles.
- **Bytes.** Of a mean late answer's 1,570 kB, measurements take 410, proofs 314, orders' text 299, ids that no earlier run gives 219, and enrolments and plans about 240.
- **The reference fleet did not gain.** Its one run with most of this had a p99 of 1.1 s, and lists of every size were slow. The plants' machines were nearly full, and lists took about 1% of a median plant's.
