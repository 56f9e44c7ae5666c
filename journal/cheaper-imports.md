# Making each imported tick and shift cheaper

## The problem

Plants of two slow cores ran out of processor time, and much of it went to importing. Another plant's tick cost them 130 to 290 µs. After a
split a plant streamed 2,900 ticks a second, and a storm needs a shift every 15 ms. Their profiles had no one large cause.

## How it was measured

The generated history has large, regular ticks, so we recorded a real one: `twinlaw fleet --plants 8 --sites 4 --order-rate 3000 --parts 200000`
for 55 s, with a split. A small program then gave one plant's log to another plant's earlier store of 21 million entries, through the store's
own calls. There were 13,969 ticks of 28 entries on average, which is about four times the reference fleet's, and 20 shifts.

The machine had a load of 60 to 180 on 32 cores throughout. Figures are processor time, and the builds ran side by side. Even so they vary by
15%, and a smaller difference means nothing. The machine has no instruction counters.

| median of three | a tick, 8 to a commit | a tick, 256 to a commit | a shift |
| --- | --- | --- | --- |
| At `070532d` | 164 µs | 107 µs | 6.2 ms |
| With a batch joined, and searches from the end | 143 µs | 94 µs | 6.5 ms |
| And tables for signatures, and cheaper hashing (`ca44651`) | 126 µs | 70 µs | 4.9 ms |
| And shapes, and the new layout of the index | 142 µs | 88 µs | 5.1 ms |

Joining gave 135 against 172 and 78 against 113 in another pair of runs. The last row has 3 µs more of upkeep, since its store had been
indexed again and stood at another point between merges. But it is no gain for ticks, and may be a loss: see [the index](#the-index-checks-cache-lines).

## A batch is judged as one suffix

Each tick looked up its parents by itself, made its own layer of the index and its own write. In a backlog nearly every tick follows another in
its batch, so all of that was done under the commit lock: 47 µs a tick.

Now the small suffixes of a batch are *joined*. One sorted pass over the index finds all parents, named bases and plans, so that the cache misses
overlap. Each member is still judged by itself, and one that needs a later member waits for it in memory. Abridging and framing also come before the
lock. What is left under it is one write and one layer, so a stream's batch could grow from 256 ticks to 1,024. That last step was not measured.

| other option, not built | why not |
| --- | --- |
| Join them, and go back to one at a time if any fails | A plant that lags has a deferred tick in most batches |
| Look up before the lock, and finish each tick under it | It keeps a layer and a dozen allocations for each tick |

The first version counted entries that two members shared for the one that was given first, and not the one that was logged first. The model test had checked only a commit's
total. It now checks each suffix, and found this within 80 seeds.

Searches within a lane now start from its highest run, which is where a parent nearly always is.

## Signatures from tables, by the same rule

[An earlier trial](import-speed.md) of tables gained nothing sure. It used the library's general addition, and inverted once for each signature.
This one stores points in the form that an addition needs, which takes 7 products and not 9, and the signatures of a batch share one inversion.
Each signature's own point is still worked out and compared with its bytes, so this is no batch check and accepts nothing more. The field arithmetic is
fiat-crypto's. The tables only confirm, and the library decides all the rest, so a slip that gave a wrong point would cost time and not history.

| µs a signature, best of seven | 40 keys | 200 keys |
| --- | --- | --- |
| The library, with AVX-512 | 31 | 30 |
| Tables, one at a time | 26 | 24 |
| Tables, four together | 19 | 19 |
| Tables, sixteen together | 18 | 18 |

We had expected 7 µs, from counting products. In a stream on a quieter core it was 11, and it is still the largest part of a small tick.

We would rather not keep curve arithmetic of our own, and would have given up a quarter of the speed to be rid of it. So we later timed each kind of table that
curve25519-dalek 5.1.1 makes public, with one shared inversion as in ours. This was a release build on a quieter core, best of seven.

| µs a signature | 40 keys, one at a time | 40 keys, sixteen together | 200 keys, sixteen together |
| --- | --- | --- | --- |
| The library's plain check | 19.9 | 20.5 | 19.8 |
| Our tables | 12.9 | 9.5 | 10.2 |
| `VartimeEdwardsPrecomputation` of the base point and the key | 19.9 | 16.4 | 23.0 |
| The same, with each scalar cut in two to halve the doublings | 21.6 | 19.3 | 25.3 |
| `EdwardsBasepointTable`, which takes constant time | 26.4 | 23.4 | 26.7 |
| The same with radix 32 | 26.2 | 23.2 | 25.7 |

Cutting scalars into four or eight, and radix 64, were slower still. The best of them takes at least half as long again as ours, so ours stay.

The cases of `signature/tests.rs` were also run once with 40 seeds against the check of `aabd7c5` and the Python verifier. They have keys and commitments of small
and mixed order, second encodings, scalars around the group's order and flipped bits. All five checks, with the library's strict one, agreed on all 737,280, of which 44,704 were valid.

## SHA-256 in sixteen lanes

That earlier entry also turned this down, as arithmetic of our own. But an import only compares ids with a signed root, so a fault would refuse good
packs at once. It is written as plain loops that the compiler makes into vectors.

| GB/s, on 32 runs of 5.5 kB | |
| --- | --- |
| The processor's SHA instructions | 1.3 to 1.5 |
| AVX-512, with the compiler's way of gathering each lane's words | 2.5 to 2.6 |
| AVX-512, with that one step written by hand | 3.3 |
| AVX2, which is used only where there are no SHA instructions | 1.1 to 1.2 |

We had no machine without those instructions, so the gain there was not measured. A frame has only four such runs, so frames are now expanded 160 KiB at a time.
A bare pack had been hashed twice, once for its head and once for its items, and is now hashed once.

The first version was wrong on a processor with SHA instructions and no AVX-512, which is a common kind that we did not have. To say that AVX2 should never be used there, it
asked for 17 lanes of 16. But 17 runs were enough to choose it, and it then left every id after the sixteenth as zeros. The tests missed this because they gave each engine
thresholds of their own. They now take each engine as it would be handed out, with and without SHA instructions. It was found by reading, before any release.

## Shapes

Checking a measurement's form is a chain of branches on lengths. Most measurements of a run are laid out like an earlier one, so each byte is now
compared with the range that it may take, all 64 at once. In profiles of `plant_import tablets 10`, the scan went from 0.56 of zstd's time to 0.18. A run
with more than six layouts gives this up, having paid for six.

## The index checks cache lines

A look-up checked a kilobyte of each segment's directory, which is sixteen cache misses to read eight bytes. Each line of the directory now has its
own checksum, and rows have one for 128 bytes. Finding a lane went from 2.0 µs to 1.3, in a store that fits the processor's cache better than a real plant's.

Admission had checked a block only the first time, and now checks every time, which removed a special case. We thought that this would be free. It was
not: `scattered 3` took 4 to 14% more processor time than at `aabd7c5`, in three pairs of runs, and the checks were 8% of its profile. Those lines are now fetched ahead,
and two more pairs gave 2% less and 13% more. The index is 3% larger, and an older one is made again at the first start: 3.3 s for 21 million entries.

## Bytes that need not have been written

In a storm on the fleet's machines, `pwrite` took 0.10 of a core. Three quarters of that was the first touch of new pages, so only fewer bytes help.
These two savings are arithmetic.

- **Checkpoints listed every writer.** With 6,000 tablets that is about 4 MB, with its second copy, for each 8 MB of log and again for each merge. A checkpoint
  now lists only what differs from a file of writers, and that file is written again once the differences have cost as much. Fewer checkpoints would have
  lengthened each restart instead.
- **Zeros were written for shifts to overwrite.** [We had believed](zeros-ahead.md) that a flood is not written twice, because a large batch adds no zeros. But the
  tick after each shift added 128 KiB. The room is now no more than small batches have lately used between two large ones.

## Smaller things

| change | gain |
| --- | --- |
| Serving a logged tick reads ahead, and does not hash it to learn a tip that nobody asks for | 4.0 µs to 1.3 |
| A socket is read 128 KiB at a time, where the TLS library asks for 4 | 13 reads in a tablet's whole visit, for a shift that needed over 100 |
| Messages between plants carry 256 KiB and not 32 | Not measured |
| The history hash follows chains only when it is asked for | Not measured |
| A start replays many small commits as one, and reads ahead | None that we could see: about 20 ms for each MB, before and after |
| A log that has 64 files open closes one, and not all | Not measured |

## Through the socket

These are `plant_import` at `5a2d076`, built without optimising across crates, under a load of 50 to 110. A quiet machine gives more for both.

| load | before | after |
| --- | --- | --- |
| `tablets 4` on one core, million patches a second, six runs in turn with `aabd7c5` | 5.6 (4.9 to 6.7) | 6.8 (6.3 to 7.0) |
| `tablets 10`, five runs in turn | 5.9 (5.1 to 6.1) | 6.1 (5.4 to 6.5) |
| `live-history 4` on two cores, which has about 100,000 ticks, three runs beside `070532d` | 5.0 s (4.9 to 5.4) | 3.4 s (3.2 to 4.0) |

That build of `070532d` inlined even less, so the last row flatters us. The first two rows are the same work, and show how much the load blurs.

Recovery after a crash had seemed to go from 116 ms at `aabd7c5` to 192. Two runs each now gave 219 and 433 ms for that release, and 180 and 485 for ours.
A start replays up to 8 MiB at about 20 ms each, so the figure depends mostly on where the last checkpoint fell. We neither confirmed a loss nor ruled one out.

## What is left

- A shift's largest cost is zstd, at over a third of verifying it. Only another encoding of frames would change that.
- Half of what a tablet's visit costs a plant is not the shift: the handshake, a dozen messages, the witness and its tick.
- The commit lock is still held through a shift's write and sync.
- Long merges now take neither that lock nor the one that checkpoints need, since their thread may be starved. A suffix of over 8 MiB is still committed from a
  thread of low priority. Queueing those for a better one would keep all their rows in memory meanwhile.
