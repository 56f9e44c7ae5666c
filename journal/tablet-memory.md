# What a tablet keeps in memory, and when it seals

All figures are from real processes on a machine with a load average of 60 to 100, and are processor time.

## Recording on busy parts

A tablet folded a part's whole lane to add one patch, and kept four very large lanes. With a fifth in turn, each patch loaded and folded a lane
again, and took 58 times as long. Keeping more lanes only moves that cliff. But an ordinary patch needs only the heads and what the orders put in force.
So the tablet now keeps just that, as a *brief*. An `untag`, a `correct`, and a measurement on a part with over 32 reworks or voided gauges still load the lane.

| parts, entries in each | first patch | later patches | after a pause of 5 s | patch and reading | MiB while reading; idle |
| --- | --- | --- | --- | --- | --- |
| 2, 100,000 | 4.3 ms | 0.69 ms | 0.95 ms | 0.82 ms | 37; 5 |
| 2, 1,000,000 | 32 ms | 0.54 ms | 0.89 ms | 1.1 ms | 321; 7 |
| 40, 50,000 | 1.8 ms | 0.51 ms | 0.59 ms | 16 ms | 155; 6 |

Readings still need the whole state. A tablet keeps up to 256 MiB of large lanes while they are in use, and the last row is past that. It lets
them go after a second or two, so the first reading of a very busy part after a pause is a cold one. That is the price of a small idle tablet.

## Memory after many shifts

The history hash covers every lane that a tablet has ever held, and all their heads were in memory. They are now in a file that is read by bucket.
After 100 shifts of 380 new parts, an idle tablet had 32.5 MiB with briefs and resting alone, and 25.8 with the file too. A later run gave 33.2.
Sampling each second showed why: memory was still falling at the fifth second, since a rest came only every two. Rests now come each second, and
few briefs of short lanes are kept. That gave 22.4 MiB.

## Two costs that the new shapes showed

- A status parsed every pack that no plant had yet: 21 ms with 20,000 undelivered parts, and 183 ms with 200,000. The count is now kept, and they take 2.2 and 1.7 ms.
- Each call cloned the list of its part's unsealed runs. That was harmless until keyed calls got runs of their own: 0.49 ms a call for 2,000 calls, and 0.76 ms for
  20,000. The list is now shared between clones, and they take 0.56 and 0.59 ms.

## One large call

| body | peak |
| --- | --- |
| 250,000 parts | 501 MiB |
| 1,000,000 parts | 1,579 MiB |
| 2,000,000 patches on one part | 590 MiB |
| 6,000,000 patches on one part | 1,758 MiB |
| 2,000,000 measurements on 250,000 parts, in 228 MiB | 1,372 MiB |

So the limit on bytes alone could not bound memory. A call now has at most a million patches, counted before any is parsed, and 200,000 parts.

## Sealing ahead

Of a shift's seal, compressing takes 5.7 ms, parsing its runs 2.3 and checking the finished pack 4.2. zstd's level 1 would save 1 ms and add 3% to the bytes.
The check could go, but it is all that stands between a wrong byte and a journal that has been emptied. So none of it was made cheaper. It was moved:
a tablet seals in a pause, and leaves the shift open. A reconnect with 50,000 patches fell from a median of 19.1 ms to 4.5 ms, over five tablets each.
A seal ends every open run, so it is done early only if the runs are long. An inspector who goes round many parts is left alone.
