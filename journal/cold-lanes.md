# Cold lanes: fold only what is asked about

## The problem

A shift change touches about 6,500 lanes a second, nearly all of them cold. An order on such a lane loaded it and folded all
of it, and so did a subscriber to the feed of changes, and the catalogue. At 100 million entries a subscriber could not keep up:
it heard of escapes after a median of 4.4 s and at most 12.8 s, against a target of 1 s. In its profile, loading was 37%,
folding 36% and judging the status 19%. The fold gives each of 220 measurements an id, a row and three interned names.

All figures are from a 32-core AMD EPYC with a load average of 20 to 100 from other work. [The commands](earlier-figures.md#recalls)
are those of `experiments/recalls/measure.py`.

## Options

| option | outcome |
| --- | --- |
| Skip runs whose measurements all pass | Not built. With 1% failing, 72% of runs of 125 have a failure. Two thirds of the changes are orders, and the feed owes each part its basis anyway. |
| Keep a small summary for each part, and update it from the new run alone | Not built. A lift or a disposition needs the other holds and findings, so it would be a second copy of the laws. |
| Let patches wait until something asks what they say | Built. A hold, lift, revision, install or removal never asks. At most 16,384 wait, so a busy lane stays folded. |
| *Sift*: give a passing measurement one bit, and fold only the rest | Built. The laws run unchanged on the sifted state, for a status, a disposition or a release. |

Sifting is sound only while nothing can name a passing measurement. So a lane with a correction, a rework, a void by id, or a
disposition of something that was sifted out is folded in full. A property test compares statuses and receipts with those of
the full fold, and passed on 3,000 seeds. Reworks are [now sifted too](orders-as-history-grows.md).

| build | CPU for one change | the feed's share of the plant | longest until an escape was heard |
| --- | --- | --- | --- |
| Before | 145 µs | 18%, while it fell behind | 12.8 s |
| Waiting and sifting | 62 µs | 14% | 0.04 s |
| Also a reader that leaves text unchecked, and a sifting that is kept | 53 µs | 14% | 0.07 s |

Those are one run each. The share hardly moved in the last step, since orders got cheaper too.

**Wrong guess:** that decoding was most of what remained. That last step saved a seventh. What is left is flat: loading is
28%, sifting 24%, folding the orders 15%. The catalogue went only from 124 s to 72 s of CPU, and a third of one sample of
it was merging its own segments.

## Priority

No cost for each change can keep the feed under a tenth of an import that runs flat out, at 100,000 lanes a second. So a
page for a cursor that is behind is made on a thread with a tenth of an import's weight.

At first only the statuses were made there, and a two-core import took 19 to 29% longer with a subscriber, in three pairs of
runs. We then moved the decompressing of packs for their parts' names there too, and let lanes with no plan be sifted. The
medians of four pairs then differed by 11%, with single pairs from −4% to 35%. That is no clear pass, and
[feed.md](feed.md) goes on from there.

The price is that such a thread can be descheduled while it holds a lane's lock that an order wants. We did not measure that.

## Long lanes

`twinlaw replay`, on four threads, three runs each, the two builds in turn at a load average of 91 to 99:

| one part with | before | after |
| --- | --- | --- |
| A million runs of one patch | 2.5 to 3.3 s | 1.5 to 1.7 s |
| 500,000 orders | 2.3 to 3.6 s | 1.6 to 1.7 s |

- The reading's state now goes on from the one that judged the last receipt, and is not folded a second time.
- Receipts are judged in up to four stretches at once. Each first folds all before it, so this saves time and no CPU.
- Linking runs took 0.8 s of 2 s, and over half of that was cache misses in two hash tables. Slots of 8 bytes were not enough.
  A run whose parent is a head needs no lookup, and inserting 32 at a time lets the misses overlap.

The goal of 0.3 s is far off. A run takes about 800 bytes of memory, and a quarter of the time went to page faults.
