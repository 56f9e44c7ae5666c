# Encoding 2: stencils

**Problem.** A reference shift took 448 kB under zstd, and its random bits come to about 150 kB. Each byte is sent to 40 plants, encrypted, summed for parity and written, and on
small machines that costs more than checking it. Rows from inspection files were worse. They have about 240 bytes, so a frame holds one run, and zstd never sees a characteristic twice.
A spike had a fixed form for regular shifts, and left all others to zstd.

[stencils.md](../spec/stencils.md) has the layout, and [benchmarks.md](../contributing/benchmarks.md#one-shift) the current figures. Times here are the best of 25 tries on one core of a busy machine,
with the project's release profile. Only the chosen design was built.

## The choices

| question | chosen | not chosen |
| --- | --- | --- |
| Where is what rows share? | In the pack's head, so a frame still needs only the head | In each frame, which gains nothing with one run a frame. In larger frames, which each proof would have to hash. In a zstd dictionary, which leaves times and values as bytes. |
| What does the reader know? | Pieces of bytes, and three ways to write a number | A measurement's fields. Each new field would change the format, as the row mark would have while this was being written. |
| How are numbers coded? | One width for each line, with outliers apart | An entropy coder might save one bit in twenty, and needs tables in each frame. |
| Is the scan skipped? | No | The spike skipped it. It is 0.2 ms of a shift, and with it no fault in expanding can admit anything. |

A line is a characteristic, a sample and a pair of limits. The reference shift uses the same names for all part numbers and states no limits, so a key gets a new line once three values in a row are
far nearer to each other than to the line's first. A part number that comes once gets no lines, and its stretch gets a width instead. A row whose line has under three rows stays literal,
so a shift in which nothing repeats is compressed as before.

A `source` such as `log.dfq:17 (04.01.2027/06:10:59)` repeats the row's time as text. The code for a time of day makes that a constant column.

## Bytes

| shape | zstd, kB | stencils, kB |
| --- | --- | --- |
| The reference shift | 448 | 181 |
| `--file-rows` | 2,137 | 558 |
| The same, with ten rows on each of 2,000 parts | 621 | 365 |
| 2,000 patches | 18.7 | 8.2 |
| 5,000 patches and 200 long notes | 160 | 119 |
| Two patches on each of 2,500 parts | 219 | 198 |
| One on each of 10,000 | 789 | 747 |

The last two are mostly the ids in their runs' headers. The generator sends its rows over the API, so they have no row marks. A timed file that is loaded has one in each row, [made to compress](row-marks.md).

## Time

I expected expanding to be several times as quick as zstd, as the spike's was. It is not. The spike wrote a row with four stores, and a reader of any pieces takes about 150 instructions.
So for the reference shift the gain is in the bytes, and in all that handles them.

| ms for a shift: sealing, verifying | reference | file rows | ten rows a part |
| --- | --- | --- | --- |
| zstd | 4.3, 2.1 | 27.4, 18.8 | 6.6, 6.4 |
| Stencils | 3.9, 2.0 | 25.4, 15.5 | 9.1, 6.1 |
| And the four changes below | 3.6, 1.9 | 20.7, 8.4 | 8.8, 4.5 |

Those four were timed together. The shares are from profiles of file rows.

- Frames were hashed 160 KiB at a time, which is too few long runs for the sixteen lanes. Gathering sixteen items took hashing from 5.7 to 2.6 ms.
- The scan compared a row's fields with the last row's, and decoded them if they differed. With a description in each row they always do. Skimming them took that from about 5.5 to 1.9 ms.
- A pack's buffer is reserved at once. Growing it was a tenth of sealing, with its page faults besides.
- An outline of under 1 KiB gets no Huffman table. That was 5% of sealing a reference shift, for 0.1 kB.

Unpacking eight numbers with one load, sharing columns of zeros, and hashing a gauge instead of guessing it gave about 5% more. Code of its own for each of a row's first four cells gave nothing.

**What it costs.** Taking one run with its proof from a pack whose head is not cached must decode the stencil. That went from 32 to 37 µs on the reference shift, and from 50 to 80 µs on file rows.
Shifts of short runs take a quarter to a third longer to seal. A tablet still verifies its own pack before it commits it. That is a third of sealing, and it stays, since it is what keeps a fault in the writer from losing patches.

**What is left.** Import through the socket rose by about a quarter, with other changes to the log and the scheduler. It is still 2.2 times the fastest other system, against a target of 3.
On the quiet machine that showed this, verifying took 3.5 ms of a visit's 8, nearly twice what it takes in the tables above. That machine may lack AVX-512, which was not checked.
A reader with its own code for the commonest row, and no scan after it, might save a tenth of a visit. On the busy machine, verifying is about 40% of what a plant spends on a tablet's visit. The socket, the core, the commit, the witness's tick and the handshake have 8 to 13% each.

## Hashing had depended on the compiler

The first profile had verifying at 11 ms. The sixteen lanes of SHA-256 were plain loops, and in an incremental build with no link-time optimisation the compiler left them scalar. The project's own
release profile did make vectors of them. They now name their instructions, and that build took 2.4 ms.

## What schema 4 and the ages cost

`twinlaw fleet --plants 2 --tablets 24 --order-rate 100 --duration-s 12`, three seeds in turn on four busy cores. Both builds had the scalar hashing, so the share is somewhat greater without it.

| | `7f7db13` | `2126f17` |
| --- | --- | --- |
| A plant's processor time, s | 3.45 to 3.61 | 3.61 to 3.71 |
| Its disk, MiB | 22.7 | 22.7 |
| Both plants sent, MiB | 19.7 to 20.1 | 19.7 to 20.0 |
| Catch-up, median, ms | 96 to 143 | 109 to 156 |

So all the changes between them cost a plant about 4%, and no bytes. A change in catch-up cannot be told from the noise.
