# Eras at full size, and what they cost

## The problem

With six plants, [eras in one pass](eras-in-one-pass.md) kept up, and took about half a core at each signer. The first full-size working day with them had 40 plants, 6,000 writers and two buckets up to 210 ms away.
There **an era of 32 MiB took 40 to 60 s, and one was due every 7.5 s.** After 450 s, 1.4 GB of log were in no era. The signers used 0.1 of a core, so this was a second problem, and cores were not its cause.

Samples of where threads slept, and the times of the buckets' objects, showed four causes.

1. **All three signers changed with each era.** An era of over 5 s made its signers count as busier, so the next went to fresh plants, often 210 ms from a bucket.
2. **Each new writer first waited for a round.** Only a round told a plant how far the attested era had its log. A round made some fifty requests one after another, and then read old objects for the spot check.
3. **Nothing overlapped.** A signer waited for each 8 MiB of the volume, and for each 24 MiB of uploads. A slow writer then halved its eras, which doubled the round trips for each byte.
4. **One attester fell back to the scratch store,** whose look-ups took 14 s. We infer that it had read an old run that its plant had dropped meanwhile. The log did not say, and now does.

## The roofline

The reference rate is 268,000 entries, 6,000 runs and 4.1 MB of log a second. The archive gains 6.2 MB a second: 3.8 of volumes, 1.8 of books, and 0.5 of tables before their merges.

| for an era of 32 MiB, inferred | at 65 ms from the farther bucket | at 210 ms |
| --- | --- | --- |
| About twenty round trips that depend on each other: plans, merges, the last objects, the manifest | 1.3 s | 4.2 s |
| The writer sends 50 MB to each bucket and reads them back, at 1 Gbit/s. This overlaps with the work. | 0.8 s | 0.8 s |
| The work, on the 0.6 of a core that a plant has spare | 2.5 s | 2.5 s |

By this count a near signer can do an era in half the time that is allowed, and a far one only just in time. [The second run](#the-second-full-size-run) had less of a core to spare, and more round trips. The least work is [as before](eras-in-one-pass.md#the-roofline): 0.07 of a core for reference rows, and 0.14 for file rows.

## What changed in the waiting

None of these was timed by itself. The gains are counted from the code.

| change | gain |
| --- | --- |
| A plant counts as one class busier for each 48 ms to its farther archive. | Signers are at most about 100 ms from both, where any are. |
| An era counts as slow only past 5 s and one more for each 8 MB. A writer that is behind gives way only to a plant four classes less busy. | Signers stay, with warm connections and plans. |
| The plant that is next to write measures the attested era in a job of its own. | A change of writer costs about five round trips, and not a round. |
| No halving. [Signs of progress](one-writer-of-eras.md) had already replaced its purpose. | Up to sixteen times fewer round trips for each byte, just when eras are behind |
| Each object goes out while the next is made, and the volume is read one batch ahead. A merge asks for its whole step at once, up to 12 MiB. | Of about ten waits for transfers, two are left. |
| A signer does not read its era a second time to publish it, where it has just read that back. | A third of what the writer moves |
| A survey takes two round trips. | Five fewer, several times in a round |
| Spot checks run beside the round. A large manifest that is in memory is only looked for. | Seconds of each round that follows a drop |
| The writer looks up all cited plans at once. | About 8 round trips in place of the 39 that the second run showed |
| Photos go to both places at once, four at a time. Logged photos are looked up in batches. | For five photos, 8 round trips in place of 34 |
| A bucket's trial of conditional writes lasts for ten minutes. | Two conditional writes fewer for each certificate. With four plants at once, SeaweedFS took 2 s for each. |
| A round compares the log with an era only when the era is new. | About three quarters of the 4 to 5% of a plant's time that comparing took |

## What changed in the work

The example `era_cost` archives a stopped plant's log into memory, and scales the time to the reference rate. These commands made the two logs:

```sh
twinlaw fleet --plain-twin --file-rows --notes 5 --trickle-tablets 180 --plants 12 --plant-cores 1 --order-rate 1200 --tablets 120 --duration-s 80 --parts 100000 --seed 561 --data FILE_ROWS
twinlaw fleet --plants 6 --tablets 45 --order-rate 600 --duration-s 60 --parts 20000 --earlier-patches 5 --earlier-orders 1 --seed 561 --data REFERENCE
```

The first has the full size's mix, and its 100 orders a second for each plant. It has only 300 writers, so it does not show what manifests and comparing cost.

The machine had a load of over 100, and the builds had no link-time optimisation. So the old and the new build ran at the same time on one core, twice. **Only the ratios are sound.** At a load of 50 the third row's new build took 0.30 and 0.33.

| cores, of the writer; of an attester | before | after |
| --- | --- | --- |
| Reference rows, eras of 32 MiB | 0.22, 0.24; 0.21, 0.25 | 0.20, 0.22; 0.18, 0.21 |
| Reference rows, eras of 4 MiB | 0.24, 0.25; 0.24, 0.25 | 0.22, 0.22; 0.21, 0.22 |
| File rows, eras of 32 MiB | 0.55, 0.54; 0.58, 0.56 | 0.41, 0.41; 0.44, 0.42 |
| File rows, eras of 4 MiB | 0.63, 0.62; 0.63, 0.64 | 0.52, 0.51; 0.49, 0.49 |

Only the last row has merges. Each change's own gain is inferred from its share of two profiles with file rows.

| change | share of the earlier time that it saves |
| --- | --- |
| Terms pass over a row's other places, and compare its fields with the row before as bytes. The catalogue and the search for strikes gain the same. | 10% |
| ASCII names and texts skip Unicode's tables. | 4% |
| One look-up in the index finds 256 of a writer's seals. | 6% |
| A cause is sought inside a logged run only if that run comes too late. This is not in the table's build, and needs a floor to matter. | About a fifth of two attesters' time in the first full-size run |

What is left of a signer's time with file rows is expanding shifts (19%), hashing them (11%), terms (14%), the book (8%), the tables (10%), the volume (6%), and many small steps for each order.
A signer also no longer keeps an era's packs for a second try, and has at most 16 MiB of objects under way. That should save up to 50 MiB at its peak, and was not measured.

## The second full-size run

It had all of this but the allowance for an era's size and the plans' look-up. Its machines were slower, and it was stopped at 370 s with no answer checked.

**Eras carried 2.1 MB of log a second, where they had carried about 1. That is still half of what is due.** The signers were near the archives, and changed every one to three eras. An era took a signer 4.5 core-seconds, and a signer got only 0.2 to 0.3 of a core
beside the plant's other work. It also slept for about 5 s an era, in merges and in the look-up of plans.

So both limits now bind. The next steps are these, in the order of their inferred gain:

1. Let a merge's pace follow from the manifest before. The merges could then run beside all the rest, which hides 2 to 4 s in the eras that have one. [Fetching ahead](eras-beside-their-round-trips.md) has since done that.
2. Keep runs' ids from admission, as below.
3. Give the signers' work to plants with cores to spare. The load counts only orders, and not how full a machine is.

## The search for stray eras

After a forced retirement, each plant [read one byte of each object](searching-after-a-loss.md) before it gave a reading. When [the recorded runs at buckets](promises-of-photos.md#recorded-runs) were repeated, that search stalled the plants' rounds, since it read each object of format 3 whole. The S3 client was not at fault.

| option | verdict |
| --- | --- |
| A writer leaves a mark before its manifest, and a search lists only the marks. | It must trust that no earlier build has written since. A retired plant may go on writing, so that is a guess. |
| Objects that are no manifests go in another folder. | A merged directory names objects of every format, so a read would have to try both. |
| Read every certified manifest, which lists its era's objects. | That is 2 MB for each era, and so dearer than the first bytes. |
| Each directory lists the objects of the era before. | Chosen. It costs about twenty rows an era. They sort by hash, as a listing does, so a search needs little memory. |

An object that no certified era lists is still read, since nothing else can show that it is no manifest. The earlier test demanded few requests for 20,000 such objects, which only a guess could meet. Its replacement has a real archive of 1,200 eras.
Objects from before format 3 still cost a request each.

## A second reading of the fetches beside an era

A model that had not written them read them for wrong answers and hangs, and found none. It ran no further test.
A merge reads for itself any block that did not come, and a failure to read cited plans ends the era as it did before. A fetch that hangs after its era was given up holds no lock on the folder, since the cache has only a weak hold on the disk.

## What was not built

- **Keeping each run's id from admission.** A signer could then take terms from a stencil's columns, and expand no shift. That would save about a third of its time for file rows, and a tenth for reference rows. But it puts work on every plant's
  way from tablet to reading, and it is lost at a restart or in a long backlog, which is when eras are behind.
- **Enrolments outside the manifest.** That would take a manifest from 2 MB to 0.45. But one lost object would then cost many eras their manifests. Eras at full size are large anyway, and a plant now reads the latest manifest once.
- **An attester that reads back from only one place.** That would save it over a third of its bytes. But its reading is what mends a faulty writer's copies before any certificate.

## Wrong guesses

- We began with processor time, since that was the limit with six plants. At full size the signers were idle.
- We suspected SeaweedFS's conditional writes of the recorded runs' failures. In 30 races of six writers, never more than one won.
- We took the plain forms of fields for most of the terms' cost. They were a quarter of it, and reading the rest of each row was most.
- We took 0.6 of a core to be spare at an ordinary plant, as it was in the first run's first 100 s.
