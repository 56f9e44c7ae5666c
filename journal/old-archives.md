# Real plants on an archive of 10,000 eras

**Problem.** The figures for old history came from the store alone, or from a few dozen eras. Users call plants, and a fleet makes a thousand eras a day.

Plants would take hours to make 10,000 eras, so the example `aged_archive` writes them with the same code in six minutes. Each has 100 parts, and is some 600 times smaller than a real one.
So the trees are shallower than a real fleet's, where each further level costs a round trip. A billion real parts would take days, so the name sets only claim them, with one serial in a hundred unused.
[The benchmark](../contributing/benchmarks.md#an-old-archive) rebuilds a fleet from that archive. Its first run found [a deadlock](bugs/no-signer-is-left.md).

## Runs

These are single runs on four cores, under a load of 60 to 160 from other work. They did not alternate. The first had one plant, and the others two. Times are the worst or the p99, in milliseconds.

| at 10,000 eras | before | after | again |
| --- | --- | --- | --- |
| An old part is read | 237 | 184 | 183 |
| An old part is ordered on | 282 | 218 | 183 |
| An old part is exported | 371 | 148 | 153 |
| A list of 400 | 1,665 | 1,020 | 1,051 |
| A wiped plant is ready | over 120,000 | 1,979 | 1,999 |
| The busy part is read | 17,300 | 5,012 | 5,186 |
| The busy part is exported | 30,993 | 5,121 | 5,352 |
| The busy part is held | 10,909 | 1,087 | 1,187 |
| A recall of 20,000 parts | 42,833 | 18,223 | 15,716 |

An earlier run at 10 eras had p99s of 203 to 234 for one part, and 405 for a list. No change aimed at the first four rows, so they show the noise.

## A part that is in every era

Its lane has 10,000 pages, each shared with dozens of other parts. Decoded, they fit in no cache, so each pass over the lane decoded them all again.
A long lane now takes only its own runs from each page, and caches those. That alone took the read from 17 to 6 s, and the export from 31 to 7.5 s.
The floor is now the requests: 10,000 of them, 128 at a time, take 2.3 s. Only merging books, as directories are merged, would lower it. That would store history once more for each eightfold.

A hold gave up on the archive only after half a second of *silence*. So it waited for all those pages, and likewise for an archive that was slow and kept answering. It now stops waiting after a second.
That first gave 2 s, since the next try decoded the pages that had come before it found the rest cold. The price is that a hold on a cold part, with an archive over 250 ms away, may be written without its history.

## Name sets past their cache

A billion names with gaps are about 40 MB, and a plant kept 32 MB of decoded ones. It now also keeps the stored ones in up to an eighth of its cache on disk. The count of fetches was not taken before that change.
Names with no serial number cost several bytes each, so a billion of those would not fit.

## A part that cannot be fetched

One such part failed a tablet's whole list, so the tablet heard of no hold. The plant now names such parts, and the tablet asks for the rest, as it already did for [a list that has grown](../spec/protocol.md#a-list-that-has-grown).
A part that the tablet has been served before is not left out, since the tablet could then show half an order with no warning.

## Listings by status: not solved

A listing by `nonconforming`, `contested` or `in-work` alone still reads archived parts until its page is full. With 2% of parts matching, a page took 0.4 s. With none, it would read them all. Neither way out was built:

| option | why it lost |
| --- | --- |
| Directories mark the lanes that end with an accepted release | It needs exact heads across eras, and rests on every later set of laws. Any void or note reopens a lane for good, so the gain is a constant factor. |
| Each plant remembers its dropped parts that are in trouble | That list grows inside the disk budget, and a plant that leaps has none. |
