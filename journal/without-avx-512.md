# Imports and work lists: no second look at a row, and processors without AVX-512

**Problem.** Import on one core was 2.2 times the fastest other system, and had to be 3. A work list cost a tablet about 0.7 of what it did at `7f7db13`, and had to cost half.

## The quiet machine was another processor

[Two](lists-as-sent.md) [entries](slices-and-full-plants.md) had found gains on a loaded machine that a quiet one did not show, and could not say why. Both call themselves AMD EPYC. The quiet one is of family 25 and has no AVX-512,
so it hashed one run and checked one signature at a time. We had never printed its flags. From then on we profiled with those engines switched off too.

## A shift

The floor is hashing 2.2 MB, which takes 0.65 ms with AVX-512 and about 1.2 without. The figures here are milliseconds for each shift, from profiles of a real plant on one loaded core.
The earlier build inlined less, so the first row flatters us a little.

| change | before | after |
| --- | --- | --- |
| Plain rows have a writer of their own, and lines that follow each other are counted off | 1.58 | 0.81 |
| Plain rows are not scanned | 0.34 | 0 |
| A grant that passed lately is not checked again, which spares three of a visit's six signatures | 0.17 | 0.06 |
| One pass over the index finds the lanes that are too short to need a join | 0.15 | 0.09 |
| The SHA instructions hash two runs at once | Not timed alone | |
| While more shifts are being verified than have been, a commit waits up to 12 ms for them | Not timed alone. A shift had 1.9 syncs | |

**Plain rows.** A row's bytes come from four pieces and two numbers. Each piece is now judged once, by the scan's own functions. So a row needs only a comparison of four marks and a check of its time.
A run skips the scan only if one such stretch is exactly its entries. A test changes, adds and cuts every byte of each piece, and gives each row that passes to the decoder.

*Wrong guess: one ready row for each line.* We meant to copy 64 bytes and patch two numbers. But the gauge differs from row to row, and so does the length. It was not built.

Rows from inspection files have limits and a source, so they are not plain and are still scanned.

What is left is flat. Verifying is now under half of a visit. The state machine, the socket and the commit take about 0.8 ms each, and the handshake 0.4.

## Signatures in four lanes

A late list has about 1,900 signatures, a third of them by keys that the tablet meets only once. The points' arithmetic is now written once, over numbers in either AVX-512 or AVX2.

| µs a signature with AVX2, best of 200 | |
| --- | --- |
| The library, with the decoding of a new key | 35 |
| Four lanes | 22 |
| The same, with each product summed by columns so that less is spilled | 22 to 24, so it was dropped |
| A key's table, once it is made and in the cache | 8 |

*Wrong guess: lanes could replace the root's table.* We had counted 17 µs, and took the table for 14. Without it, a late list's enrolments took 17 ms, so the table is back.
Halving the scalars by lattice reduction would save a sixth of the products by our count, and spend that on the reduction. It was not built.

## Work lists

Admitting a late list sorted its runs by keys that were worked out in each comparison. With the keys made once and the rows' accessors inlined, the three sorts went from 14.8 ms to 5.6.

**The target is still missed**, as [the figures](../contributing/benchmarks.md#a-whole-work-list) show. We found no whole step left to remove.

| a mean late list without AVX-512 | ms | largest parts |
| --- | --- | --- |
| Tablet | 188 | Signatures 54, parsing and hashing runs 25, building them again 18, writing and admitting 29 |
| Plant that has just started | 89 | Reading runs that lie far apart 38, encoding 13, the state machine and socket 11, proofs 6 |

We estimate that a dozen small changes together would save the tablet another fifth. A running plant has its busy lanes ready, and so does without half of its row.

**The first status after a late list costs a tablet about 110 ms more.** The history hash needs each lane's heads, and finding those decodes the answer twice again. Admission could note them. That was not built.

## A few patches on each of many parts

Each such tablet costs about 70 ms itself, and as much again or more at the four plants together. No step takes over 10 ms. So on one machine that storm is bound by the processor, and the order of service is all that we changed.
A list of 2,500 lanes outlasted its first turn, and then waited for every later list to begin. Such a list now has a longer first turn, and lets some later requests pass in return.
That storm was not timed again, so its gain is not known.

## Where it ended

On the quiet machine, `plant_import tablets 2` gave a median of 6.1 million patches a second before (12 runs), and 8.9 after (9 runs). Those were two such machines, and Loro also gave 3.0 on the later one where it had given 2.5.
So the ratio is the fairer figure: 3.21, 2.93 and 2.70, **just short of 3**.

`scattered 30` gave 449,000 a second in its one run, where `34ff9bd` had given 535,000 to 573,000 on another such machine. **That misses 500,000.** We did not run the two in turn, and do not know the cause.
