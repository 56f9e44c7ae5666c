# Small ticks: what an order costs on disk

## The problem

An order with its receipt may take 350 B of disk, indexes included. In a small or quiet fleet most plants put one order in a
tick, so each order pays for a signature, two ids and three index rows. Two measures are used here:

- `ticks-1`: `cargo run --release -p twinlaw-store --example import -- ticks-1 1000000`, all plain holds.
- The mix: `twinlaw fleet --plants 8 --tablets 0 --order-rate 800 --duration-s 90 --parts 20000 --hold-probe-rate 0`. Its orders
  name effects by id, and a fifth write two lanes.

| | at first | bare packs, packed rows | abridged |
| --- | --- | --- | --- |
| `ticks-1` | 444 B | 346 B | 225 B |
| `ticks-2` | 288 B | 253 B | 159 B |
| The mix | 514 B | 433 and 442 B | 329, 329 and 322 B |
| The mix at 300 orders a second for 150 s: one to a tick, and 0.85 commits to an order | | | 340 B |

The mix depends on the load, since a busy machine puts more ticks in a commit. The last column's three runs were on a loaded one,
which is why the fourth row was measured.

## First: leave out what follows from the rest

`ticks-1` took 143 B for the run, 185 for the pack's head, 14 for the log's framing and 102 for three index rows. The savings of
those not built are arithmetic.

| leave out | saves | outcome |
| --- | --- | --- |
| The frame's hash and sizes, versions, and CBOR heads | 53 B | Built: the *bare* pack. It is the same on the wire. |
| Most of the rows of the seal and the order's key | 45 B | Built: packed rows. Neither is probed by an import, so both can afford a search and a decode. |
| The previous seal's id, in seven seals of eight | 28 B | No. A proof would read up to seven more packs, and one damaged record would take the next seven with it. |
| A quarter of every row | 24 B | No. The print that stands for a parent would have 32 bits. |

A bare pack has no hash of its own, so a changed item shows first as a bad signature. The simulator caught that: a run of an
unknown schema was refused without naming the schema. Now a bare pack whose signature fails is decoded, and any fault in its
items is the reason given. The Python verifier's reading of bare packs was written beside the Rust, so it is no independent check
of that section of the docs.

We then concluded that only fuller ticks could bring the mix under 350 B. That was wrong: it counted the run's own bytes as fixed.

## Second: leave out what earlier ticks have said

Decoding one plant's log of the mix gave these bytes for an order:

| | B | |
| --- | --- | --- |
| Seals and heads | 139 | The signature and the previous id are 93, and the writer's id 31 |
| Items, 250 before zstd | 207 | Part names 24, keys 14, `by` 12, steps 30, times 11, tokens 7, nonces 11. Parents and outcomes, mostly ids, 85 |
| Framing; commits and marks | 12; 21 | |
| Index | 63 | |

A fifth of the ticks were compressed, each alone. But what repeats does so *between* ticks. These ways could use that:

| option | outcome |
| --- | --- |
| A dictionary in the format | No. It cannot know a fleet's writers, parts or phrases, and it would be fixed for ever. |
| Packs that refer to earlier packs | No. An export, a proof and a salvage each need a pack to be readable by itself. |
| Compressing cold stretches of the log in blocks | No. Positions are in the index, cursors and tokens, and the log is never rewritten. Reading one tick would decode a block. |
| A dictionary in each node's own log | Built. No id, pack or export changes, so neither does the second verifier. |

[storage.md](../crates/store/README.md#abridged-packs) has the layout. We did not time zstd or LZ4 with a dictionary. Mending writes a
peer's copy into the damaged record's place, so the same pack must give the same length under every later build, and no library
promises that.

The payload of a bare pack of 386 B, on the ticks of one run of the mix:

| | B | |
| --- | --- | --- |
| LZ4's sequences: 3 bytes or more for each copy | 251 | As logged in that run. The other rows replay its ticks |
| A copy in step with the last costs 1 byte, and ids are not searched | 247 | We expected 20 B from this |
| The seal's unique bytes set apart, and a sample from each writer | 245 | We expected 14. With 40 plants it gave 5 |
| Eight places in a bucket for four; extending copies backwards | 244; 245 | Not kept |

Both guesses failed for one reason. Counters in keys and clocks drift away from the samples, and a changed length throws a copy out
of step. On the 500 ticks just after a dictionary, 392 B became 237. But a dictionary's record is 32 KiB, so one for every 4,096 ticks would
cost the 8 B that it saves. About 180 B of the 245 are signatures and ids.

That left 335 B on a loaded machine, and by arithmetic over 350 on a quiet one. Checksums of 4 bytes on commits and marks took 8 B off a
batch. Records that hold history keep 8, since the search for a flipped bit would otherwise accept a wrong repair once in 2^20 for a tick.

### A new way to lose ticks

Up to 32,768 records need one dictionary. So its record has it twice, 16 KiB apart, and a read writes a damaged chunk again from
its twin. Only committed dictionaries are named, so an undone batch cannot leave a record pointing at other bytes. If both copies
go, the next start cuts the log there, as for any other damage, and peers send the rest.

### Processor time

It was not to cost more, and at first it did. Abridging takes 1.3 to 2.2 µs a tick. And a smaller log keeps more rows in memory between
checkpoints, so the search of those layers became the top of the profile, at 13% of `ticks-4`. Now each layer has a filter of a byte a
row, a tick adds one layer in place of two, and a tick of up to 2 KiB is never given to zstd, by its writer or by anyone who imports it.

Microseconds to verify and admit a tick, with 400,000 entries on a disk in memory. The builds are `1466bb6^` and `e0e473f`, which has other changes too.
They ran side by side, three times, under a load average of 55:

| | before | after |
| --- | --- | --- |
| `ticks-1` | 31.0 (28.4 to 31.7) | 31.0 (29.5 to 38.1) |
| `ticks-2` | 35.9 (32.7 to 36.2) | 33.2 (31.4 to 35.9) |
| `ticks-4` | 47.1 (42.7 to 49.2) | 45.0 (40.7 to 48.4) |

So it costs the same, within the ranges. The signature is most of it.

The goal of 200 B is out of reach for one order to a tick: the signature, the previous id, a parent, an effect and the index take more.
