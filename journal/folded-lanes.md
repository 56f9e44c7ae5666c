# The scheduler keeps states, not lanes

**Problem.** In the first ten-minute run at the reference size, the largest plant's receipts went from 0.3 s to 10 s between the
180th and the 200th second, and then to minutes. Other plants got steadily worse, to a p99 of 0.1 to 3 s.

**How it was known.** A timer on each lane's lock, by the lane's length. In 15 s near the end, the largest plant spent 30 s of its
threads' time on lanes of over 1,000 runs, and a small plant loaded one 33 times, for up to 0.5 s. They were cache misses.

The cache held each lane's runs, decoded, at about a kilobyte an order, and up to three states, each counted at another kilobyte
an order. Its bound was 256 MB. With Zipf's exponent at 0.8, the part of rank k has 39,000 / k^0.8 runs by the end of the shift
and gets orders in the same proportion. So the cost of misses grows with the length of the shift, while the number of lanes that
fit falls steeply. Worked out at 25 µs a run, for the largest plant at the end:

| lanes in memory | their runs | processor time in misses |
| --- | --- | --- |
| the busiest 100 | 316,000 | 58% of a core |
| 1,000 | 600,000 | 15% |
| 5,000 | 900,000 | 6% |

Falling behind then fed itself. Pushed ticks were deferred, 15,000 in 15 s. Each deferred run whose parent was missing cost a walk
over its whole lane, and a parent that came after its child cost a search of the lane's whole graph of releases.

**Options.**

| | |
| --- | --- |
| A larger cache | 5,000 lanes would take about 2 GB, which is all that a plant may use. Not built. |
| Folded states on disk | The only one whose memory does not grow with a lane. It needs a stored form of every state, and of the rules that are worked out from it. Not built. |
| States alone in memory | Built. |

**What was built.** To judge an order takes a state and the heads. `plant/folded.rs` folds each run and lets it go, keeping 60 bytes
to tell twins and parents by. Only tablets' runs that are still spreading are kept whole. An order that has an `expect` other than
the present heads still needs the lane, and gets it from the readers' cache.

- Short lanes have a sixteenth of the bound to themselves. Before, 400 cold parts a second turned the whole cache over twice a minute.
- The widest view is no longer kept up. It is folded from the whole one, in causal order, when the lane or its deferred runs change.
- A second state exists only while a run is unsettled, and then becomes the settled one, so nothing is folded again. Lanes of over
  100,000 entries keep both, since making the second copies every measurement.
- Whether a lane can need a join is first told from the index. Nearly every lane has over 8 runs by the end of a shift, so each
  tablet's 400 had been loaded only to find one head.

**What is left.** A state still grows with its lane: about 100 bytes a measurement and 330 an order. When the busy lanes outgrow
1.1 GB, misses come back as in the table. States on disk are the way on from there. Most measurements have since lost their rows:
see [orders-as-history-grows.md](orders-as-history-grows.md).

**Checked afterwards.** `plant/tests.rs` holds a folded lane to a plain replay, through twins, prefixes, copies, parents in the
middle of runs, unsettled ranges, deferred runs and evictions. It passed 5,000 seeds, and caught each of five planted faults.
Reading found what one thread could not. An `expect` took its deferred runs from the shared lane, where a trial run with an older
input could replace them in mid-tick, and the order was then accepted over a patch that the plant held. A tick now uses its own input.
