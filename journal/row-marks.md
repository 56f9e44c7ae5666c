# Row marks that compress

**Problem.** A [row mark](bugs/timed-log-counted-twice.md) was a hash of a timed row, so it was 8 random bytes beside about 2 for all else. Marked rows were also never sifted out. Most files from machines are timed.

| option | verdict |
| --- | --- |
| A shorter hash, compared together with the time | A report has one time for 1,000 values. With 32 bits, one part in 10,000 would lose a value. |
| No mark: the laws derive it | The tablet's rules for samples, zeros and authors would become law, in two languages. |
| **Leave the time and the value out of the hash, and let the laws compare those** | The mark is then the same for a characteristic on every part, and its stencil's line holds it. |

That alone fails as soon as a heat differs from part to part, since every mark then differs. So each field adds a hash of its own, with no wrapping. Another heat moves all of a part's marks by one amount, which a
column of differences stores once. Only rows with the same time and value can collide, so the shorter hashes are safer than the long one was.

These are the bytes that a tablet sends for each row of 200 parts of 200 values, by `experiments/tables/row_marks.sh`:

| fields | before | after |
| --- | --- | --- |
| None | 9.65 | 2.02 |
| A description for each characteristic, and a heat for each 50 parts | 10.17 | 2.55 |
| The same with a heat for each part | 10.24 | 2.64 |

A row with further values keeps a hash of everything, since its ties go by marks alone. So does a flag.

The sieve now keeps a hash of each marked value, and gives up on a lane in which two are equal. So a timed file that was loaded once is sifted like any other.
