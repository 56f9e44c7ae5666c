# Each cost by itself: what is met, and what is left

The working day has targets for nine single costs, and one for the time until a tablet's shift is saved. This entry gathers the latest figure for each.
**All figures in the table are taken from the linked pages, and none was measured again.** They come from several machines and builds, so the column for `cb3e7c20` is no pair for them. Bold figures miss.

| cost | `cb3e7c20` | target; goal | latest | verdict |
| --- | --- | --- | --- | --- |
| Cores that eras take at a signer | 0.62 and 1.45 | 0.35 and 0.55; 0.12 and 0.25 | [0.17 to 0.27 on one machine, and **0.6** for file rows at full size](eras-beside-their-round-trips.md) | Missed at full size |
| A value of a CSV log, at a plant that gets it from another | 425 ns | 300; 200 | [258 to **322**](two-values-a-part.md#with-a-note-on-each-part) | Met in four runs of six |
| A value with two on each part | 1,519 ns | 1,000; 500 | [**1,716 to 2,169**](two-values-a-part.md#with-a-note-on-each-part) | Missed, and worse than before |
| A connected tablet's value: time at another plant | 750 µs | 350; 150 | [332 to **375**](../contributing/benchmarks.md#inspection-files), and [279](bytes-of-one-value.md#the-decision) with folders in memory | On the line |
| Its bytes | 420 | 250; 130 | [**436**](bytes-of-one-value.md) | Missed |
| A list of short lanes, in entries a second | 35,000 | 150,000; 500,000 | [1,330,000 for neighbours, and **120,000** for one part in 20](short-lanes.md) | Missed for scattered parts |
| `twinlaw record` of 50,000 rows | 2.7 to 5 s | 1; 0.4 | [**1.9 to 2.5**](../contributing/benchmarks.md#inspection-files) | Missed |
| The first listing by status, at 51 million entries | 44 s | 1 s; 50 ms | [29 ms after a restore, and **65 s** with no catalogue](recall-catalogue.md#tables-since-a-time-and-the-first-listing) | Met only with a catalogue |
| An empty `table --since` there | 6.5 s | 0.5 s; 50 ms | [45 ms](recall-catalogue.md#tables-since-a-time-and-the-first-listing) | Met, except for archived parts |
| Import on one core, against the fastest peer | 2.9 times | no slower; 4 | [2.9 times](../contributing/benchmarks.md#import), at `f0ba5f84` | Not shown |
| Reconnect until saved, p99 | 2.1 s | 300 ms; 120 | [**328 to 360**](../docs/performance.md#the-working-day) | Missed |

Two changes came after those figures, and were timed only on shared cores. [Sealing a log's notes apart](original-files.md#sealing-the-notes-apart) took 14 to 23% from its import in three pairs of runs. That may put it within its target, which no quiet run has checked.
[A second pass over the reader](loading-a-csv.md#a-second-pass) took a tenth from `record`.

The race against the peers was not run again. Its twinlaw side, `plant_import tablets 2`, took [0.31 to 0.42 s against 0.38 to 0.42](file-rows.md#each-change) at `cb3e7c20`.

## The misses

| miss | the bottleneck that is left | roofline | tried |
| --- | --- | --- | --- |
| A log's value | Hashing the expanded rows is 39% of verifying. At the plant that the tablet visits, a value takes a tenth to a third more. | 70 to 85 ns of SHA-256, and about 150 in all | [A checker for stencils, batched rows and larger groups](file-rows.md), and the notes apart |
| Two values on each part | Each run is parsed, hashed, sorted, probed and indexed by itself, and a file's note doubles the runs. Hashing takes 12%, and nothing else as much. | About 150 ns a value, and twice that with the notes | [Hashing groups of runs together, and probes ahead](two-values-a-part.md). The notes apart gained nothing, and lending items could gain 4%. |
| A connected tablet's time | Waking threads and passing messages. The signature takes 21 to 24 µs. The tablet's own plant takes 533 µs. | About 100 µs, by estimate | [Shared commits](connected-tablets.md), and [riding with ticks](values-ride-along.md) |
| Its bytes | A signature, three hashes, a witness and three rows of the index | About 254 bytes for a record that can be checked by itself | A share of the log's dictionary. [Five formats](bytes-of-one-value.md#options) were weighed, and the only one that meets the target delays values by 15 s or more. |
| Scattered short lanes | A proof needs the hash of every run in its frame, so the plant expands and hashes twenty runs to send one. With one part in 40 and one entry on each, the rate is 17,000. | 2.6 µs for each run that is sent | [Hashing a frame's leaves together](short-lanes.md). Keeping leaves on disk is worth up to 1.9 times, and was not built. |
| `record` | The command judges each row and prints JSON, and only then does the tablet parse, compare and stage it. Both profiles are flat. | 0.6 s, which the same values take as JSON | [Remembered judgements and fields, and shared texts](loading-a-csv.md). Threads and a quick path for simple files were turned down. |
| The first listing with no catalogue, as after an upgrade or a flood of imports | Every part is folded once, at 1.2 µs an entry. | Several seconds for the skim alone | [Backups carry the catalogue](recall-catalogue.md#tables-since-a-time-and-the-first-listing). Folding at import would cost imports several times their time. |
| `table --since` on archived parts | Eras know no dates, so each such part is replayed. | One look at each era's latest date, if it had one | [Terms for dates](recall-catalogue.md#tables-since-a-time-and-the-first-listing) were weighed, and would cost signers more. |
| Saved | The median is within 25 ms of the floor. The tail seems to be the shift's admission on two full cores. | 230 ms, of which five photos take 210 on the link. So the goal cannot be met. | [Photos ahead and as bare bytes](photos-ahead.md), and [a shorter wait for ticks](tempo.md). We read the photos' way again, and found no wait to remove: each is saved as it comes, apart from the log. |
