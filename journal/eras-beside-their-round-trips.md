# Doing an era's work beside its round trips

## The problem

On [the full-size working day](cheaper-eras.md#the-second-full-size-run), eras carried 2.1 of the 4.3 MB of log a second. An era of 32 MB was due every 7.5 s and took about 15.
A signer computed for 4.5 s, waited about 5 s for a core, and slept about 5 s. Traces of the sleeps of a writer and two attesters showed these:

| where it slept | the writer | an attester | cause |
| --- | --- | --- | --- |
| Merges | 3.7 s in 15 reads | 1.8 and 2.6 s, in 11 | A merge opened an index only on reaching it. Each of its eight tables did so at another time, and then needed its leaves. |
| Reading cited plans | 4.6 s in 39 | | Batching has since brought this to ten round trips, during which nothing else went on. |
| Checking that plans come earlier | 1.0 s in 6 | up to 0.9 s, in 3 | The newest directory is never in the cache. |
| The last objects and the manifest | 3.3 s | 0.7 and 1.1 s | Each is sought, put and read back. |
| The volume | | 0.9 and 4.5 s | Listing it takes about five round trips, and the first batch one more. |

## What changed

Once an era has its last pack, about a third of its work is left: checking lanes against the log, sorting, and writing the book and the tables. The reads now go on beside that work.
No object changes. In each run below, the old and the new build wrote the same manifests.

| change | its own gain |
| --- | --- |
| A merge's blocks are fetched ahead, with one round trip for each level of its tables. The merge itself reads whatever is not among them. | Three to six round trips of an attester's, in eras with a merge. At full size it replaces the 11 to 15 above. |
| The writer seeks cited plans from then on too, and needs them only for the directory's last rows. It still reads them from the archive. | Five to nine of its ten round trips with the largest eras, and two to six with eras of 8 MiB |
| The check that plans come earlier goes on beside the other checks. | Up to three round trips, counted from the code. The example's signers share one cache, so it cannot show this. |
| A manifest names the one before it, so no directory is read for that. | Two or three round trips before an attester begins, counted from the code |
| An attester lists the volume while it compares its log with the era before. | As long as comparing takes, which was 6% of its work with 6,000 writers. With 200 writers nothing shows. |

A signer holds up to 24 MiB for each merged table until its era ends. It held up to 12 MiB, and only during the merge.

## Measurements

The example `era_cost` now takes a round trip, and prints how long each signer sleeps. Its place has no limit on bandwidth. These commands made the logs:

```sh
twinlaw fleet --plain-twin --file-rows --notes 5 --trickle-tablets 90 --plants 4 --plant-cores 1 --order-rate 400 --tablets 120 --duration-s 80 --parts 100000 --seed 7561 --data FILE_ROWS
twinlaw fleet --plants 3 --tablets 45 --order-rate 300 --duration-s 60 --parts 20000 --earlier-patches 5 --earlier-orders 1 --seed 7562 --data REFERENCE
```

The cores were shared, with a load of 120 to 190, and the builds had no link-time optimisation. Each figure is from one run. Waiting for a core stretches the work, and so hides more of the round trips than an idle machine would.

| seconds asleep in an era, with file rows | the writer before | after | an attester before | after |
| --- | --- | --- | --- | --- |
| Eras of up to 32 MiB at 100 ms, no merge | 1.7 | 0.85 to 1.2 | 0.8 to 0.9 | 0.8 to 0.9 |
| 8 MiB at 210 ms, no merge | 3.4 to 3.6 | 2.2 to 3.0 | 1.5 to 1.7 | 1.5 to 1.8 |
| 8 MiB at 210 ms, the three eras with a merge | 4.0, 5.3, 3.0 | 3.1, 3.0, 2.1 | 2.1, 3.4, 3.0 | 2.0, 2.1, 2.0 |
| 4 MiB at 100 ms, eras 10 to 16, with a merge | 2.2 to 2.6 | 1.3 to 1.5 | 1.3 to 1.7 | 0.9 to 1.0 |

These merges have very uneven tables, since the first eras have all the earlier history. Each table gets an equal share of what is fetched ahead, so we infer that the large ones still cost the two or three round trips that are left.

**The work is no less.** The differences below are the noise of a full machine.

| cores at the reference rate: the writer; an attester | before | after | must reach | goal |
| --- | --- | --- | --- | --- |
| Reference rows, eras of up to 32 MiB | 0.20; 0.20 | 0.18; 0.17 | 0.35 | 0.12 |
| File rows, eras of up to 32 MiB | 0.20; 0.20 | 0.20; 0.22 | 0.55 | 0.25 |
| File rows, 8 MiB, with merges | 0.24; 0.25 | 0.27; 0.26 | 0.55 | 0.25 |
| File rows on the full-size working day | **0.6** | not measured | 0.55 | 0.25 |

So both limits are met in the example, and **the one for file rows was missed at full size.** The example has 200 writers and not 6,000, no floor, no requests to pay for, and a faster processor.
[An earlier log](cheaper-eras.md#what-changed-in-the-work) with three times the orders took 0.30 to 0.52.

## The roofline, and the bottleneck that is left

The writer must still wait six round trips: to seek, put and read back its last objects, and then its manifest. An attester waits about nine: for the manifest, the volume's listing and first batch, and the two readings back.
At 100 ms that is under 1 s, and the last 4 to 6 MB take some more.

**What is left is a signer's cores.** An era's 4.5 s of work must fit in about 6.3 s, which takes 0.7 of a core while it runs. On the second full-size run a signer got about 0.45. With that share, we infer 11.5 s for an era
and 2.8 MB a second, which is still too little. Eras keep up only where a signer's other work leaves it 0.7 of a core. [The least work](eras-in-one-pass.md#the-roofline) for file rows is 1 s an era.

The profile at full size is flat. Compressing takes 14%, expanding shifts 11%, terms 10%, merging less its compression 9%, and comparing the log with eras 7%. No one function has over 7%.

## What was not built

| option | why not |
| --- | --- |
| A merge's pace follows from the manifest before, so that it can begin with the era. | It changes what an era has. Fetching ahead hides the same round trips and changes nothing. |
| The writer keeps the plans that it has read. | It could then use a plan that every archive has since lost, and no attester could write that era again. |
| The writer puts an object without seeking it first. | It saves two round trips, but a faulty write could then spoil a sound copy. |
| A signer works on two threads. | It would take both of a plant's cores from ticks, and does no less work. |
| An attester expands the writer's blocks, and compresses none. | It saves about a tenth, and nothing for the writer, which is the slower. |
| The writer compares its log with the era before once, and not twice. | About 3% of its time, and not tried |

## Wrong guesses

- We took the merges' reads for a window that was too small. It was 12 MiB, but it did not look through indexes.
- We expected some one step to stand out in a signer's work, as terms once did.
