# Import through the socket

The store alone had been timed, but not a whole plant with TLS, the protocol and its threads on the same core.
`crates/fleet/examples/plant_import` does that. [The current figures](../contributing/benchmarks.md#import) are in the manual.

## One core: little was left to find

I expected TLS, and the hops between threads, to take a large share. Profiles on a busy machine said otherwise:

| load | where the plant's time went |
| --- | --- |
| shifts | SHA-256 and zstd about equally, and then the scan for canonical form at half of either. Decrypting was a thirtieth of SHA-256 |
| scattered | SHA-256 about a fifth, the kernel zeroing pages a tenth, looking up parents a tenth, and then a long tail |
| small ticks | Ed25519, about three fifths |

The zeroing looked like the allocator giving pages back too eagerly. Call stacks showed that all 83 of its samples were
under `pwrite`: they are new pages of the page cache, for the spool, the log and the index. So the allocator was left
alone. Keeping a larger spool in memory would save one of those writes, but would multiply by the number of fetches
at once. I did not try it.

So nothing changed on one core. Shifts come in at 2.4 times the fastest other system, and scattered patches at 542,000
a second, against a goal of 600,000.

## Two cores: one was idle

A stream had one job at a time, which verified a batch and then committed it. The baseline took 8.7 s for 4 million
entries in small ticks, and used 9.1 s of processor time.

Separate stages for verifying and committing would have needed batches put back in order, and a rule for a suffix whose
enrolment is in a batch that is not yet committed. Instead each suffix has a cell that is filled once
(`exchange/src/arrival.rs`). A second job fills the next batch's cells, from the back. The importing job is as it was,
except that it finds most cells full. A failure is not kept, so errors still come from one place, in order.

| on two cores, median of three | before | after | processor time before, after |
| --- | --- | --- | --- |
| 20 million entries, large ticks | 5.4 s | 3.2 s | 6.6 s, 6.0 s |
| 4 million entries, two orders a tick | 8.7 s | 5.0 s | 9.1 s, 9.1 s |

"Before" is `ed41364`, so it lacks other changes too.

## The generated history flattered us

Its ticks hold hundreds of orders, and a live plant's about two. The same 100 million entries take 17 s in large ticks and
116 s in small ones. Both cores are now busy, so only fewer or cheaper signature checks would help. Neither way was built:

- **Check only the last seal of a chain**, which commits to the earlier ones. But a seal's id does not cover its
  signature. A relay could spoil an earlier one, and the proofs that the plant later made from it would be refused.
- **Check signatures in batches.** That accepts some that the strict check refuses, so two nodes could disagree on
  what is history.

## Cheaper signatures, the same rule

`verify_strict` decodes the key and R for each signature, and each of those is a square root. The key's point can be kept.
R is decoded only to refuse one of small order, and once the equation holds, R's bytes are canonical, so comparing them with eight
constants does the same. The library also has AVX-512 code, which it picks at run time but builds only when asked.

I expected more from a table of each plant's multiples, which needs 75 additions and no doubling, and guessed 11 µs. It is in
`experiments/signatures`. Medians of nine rounds over 40 keys, on a loaded machine:

| µs a signature | AVX2 | AVX-512 |
| --- | --- | --- |
| `verify_strict` | 43 | 32 |
| decoding no point | 34 | **21** |
| a table, which uses neither | 19 | 27 |

The table's two figures are the same code, and in other runs it took 25 to 34 µs. It is 215 KiB a key, so it may depend on what
else is using the cache. It would have been arithmetic of our own in the one check that all nodes must agree on, for no sure gain.

`live-history 10`, the two builds side by side, three runs each: 19.0 to 20.6 s of processor time at `e377cf2`, and 12.3 to
13.4 s at `d4de274`, which also has a faster index in memory and smaller ticks. `scattered 10` went from 17.5 to 19.4 s to 16.6 to
18.5 s, which is within the noise. Its profile is flat but for SHA-256 at a sixth and cache misses in the index at an eighth.

Later, with the load down to 13 to 32, `live-history 100` took 49 to 57 s, where it had taken 116, and `scattered 30` did 602,000 to
675,000 a second, where it had done 542,000. By the paired runs, only part of the first gain and little of the second is in the code.

## A wrong turn

The first run against the baseline read "a part is missing" everywhere. The benchmark had made its stores with today's
library, and the log's checksums had changed since. A benchmark that only timed the syncs would have printed a rate.

## A second look at a shift: nothing was gained

One core took 5.7 to 9.5 ms for a shift of 50,000 patches, by how loaded the machine was. In one profile SHA-256 had 1.7 ms, zstd 1.8, the scan 0.9,
and the kernel 1.4 to give the log new pages. The first three, alone on a pack of 2.2 MB before compression and at their best of 60 tries:

| try | before | after | |
| --- | --- | --- | --- |
| Hash two or four runs in turns of one block, through the library | 1.36 ms | 1.0 to 1.15 ms | Not built into the import, for 4% of it |
| Hash a run block by block while it is scanned | 1.94 ms for the two apart | 1.87 ms with the header too | On a real plant, the two took 1.76 and 1.77 times zstd's time before, and 1.76 and 1.62 after. It is in `experiments/hashing-during-the-scan.patch` |
| Compress at levels -1 to 3, with shortest matches of 4 to 7 | 1.71 ms to expand | 1.61 to 2.37 ms | |
| Frames twice as large | 1.71 ms, 427 kB | 1.57 ms, 402 kB | Each read of a lane and each proof would expand twice as much |

I expected the second to hide the scan altogether, since the two use different units of the processor. What is left is a SHA-256 that hashes 16 runs at
once. I know of no library for that, and it would be our own arithmetic in the one function that all nodes must agree on.
