# The redesigned working day at full size

## The questions

[The last run at full size](where-the-time-goes.md) collapsed. Since then eras, drops, photos, rows and orders have been redesigned, and six plants on one machine no longer collapse.
But one machine has six plants and not forty, a minute and not ten, archives in local folders, and packets that are nearly free. So it cannot answer these:

1. Does the working day hold on the reference fleet, and is every answer right? If not, what gives way first: the cores, eras, the disk, the links or the S3 servers?
2. Does the rough day hold, with a power loss at the largest plant?
3. Is the reference shift no slower than before? Is it sound at 2.5 times, and how long are the storm and the recovery from a split?

Each plant reads every era back from both archives, hears every tick, and gets every connected tablet's values. Those costs depend on the number of plants and on their distances,
so the smallest fleet that answers is the reference one: 40 machines of two cores, 18 of four for the tablets, and two of eight for the S3 servers.

## The method

```sh
twinlaw fleet plan --hosts hosts.txt --output plan.json --reference --thorough-plants 0 --seed 6101 --working-day --overtime-s 120 \
    --archive 's3://twinlaw/a?settings=ONE' --archive 's3://twinlaw/b?settings=TWO'
```

- No machine was chosen. A plant's machine also ran its generator and a network tunnel, and had 1 Gbit/s. About 330 tablets shared a machine and its 200 Mbit/s. Clocks were set once, and agreed within about 7 ms.
- The archives were two SeaweedFS servers with TLS and no cap on their links, one at the largest plant's site and one 65 ms from it. The earlier history was in eras before the start.
- Each figure is from one run of a plain release build. We profiled a few plants during each run, which slows them a little. On the first working day we also traced all plants' sleeps for 95 s.

## The first set: `78ecab24`

Four runs shared one set of machines, for 142 core-hours. A median plant lost 3 to 5% of its time to its host. In each run four to six plants lost over 10%, and the worst lost 27 to 42%.

| run | outcome | checked |
| --- | --- | --- |
| [The working day](reports/78ecab24-working-day.txt) | **It did not hold.** Catch-up took 2.2 s at the median and 54 s at the p99. The largest plant answered 42% of its orders, and eras fell 587 s behind. | No. We stopped it at 640 s. |
| [The reference shift](reports/78ecab24-split.txt), for its first 360 s | p99s of 525 ms for catch-up, 179 for saving, 112 for receipts, 335 for releases and 460 for holds. That is at the slow end of the earlier runs. | Right |
| The same run, with ten plants then split off for 120 s | **Converged in 37 s,** against 25 s before and a target of 15 | Right |
| [The storm](reports/78ecab24-storm.txt), with 90 s of orders | **36 s,** against 29 to 41 s before and a target of 28 | Right |
| [2.5 times the reference rates](reports/78ecab24-faster.txt) | **Not sound.** Catch-up's p99 was 1.15 s. The largest plant kept up for 150 s and then refused orders, 3% of the fleet's. The other plants' receipts took about 0.3 to 0.4 s at the p99. | No. It stopped with 124 refused orders still to be sent again. |

### What gave way on the working day, in order

1. **The largest plant's cores, within 30 s.** It computed on 1.19 cores, and the tunnel, the kernel and the generator took 0.59. The reference shift costs it 0.63. Once it refused orders, their repeats took the cores that could have judged them:
   it answered about 330 of its 800 a second. Of its urgent jobs, 40% loaded lanes before a tick and 40% imported other plants' ticks and values. It also spent 0.2 of a core on drops and on its tablets' photos.
2. **Eras, by round trips and not by cores.** One of 32 MB took 40 to 60 s, where the day needs one in 7.5 s. A signer spent only about 0.1 of a core.
   - All three signers changed with every era. A plant that had taken long counted as busy, so the work always went to plants with cold caches, often 210 ms from an archive.
   - A far signer slept 14 s on 23 reads in a row, 5 s on the era's packs and 6 s on one upload. Nothing overlapped: one era's first object was stored at 72 s, its manifest at 86 s and its certificate at 114 s.
   - Even with no load, eras carried only 2 MB of log a second, and the day brings 4.3.
3. **Reading dropped parts.** The servers answered 3.4 million ranged reads, up to 7,800 a second, and sent 150 GB. Each plant kept over 300 connections to them. Work lists took 1.0 s at the median and 11.5 s at the p99.
4. **Slow machines, from about 380 s.** A median plant computed on 0.93 of a core and had 0.59 idle. But two slow ones filled up, and a backlog then made their state machines dearer. They ended 93% of the slowest shifts.
5. **Disk and memory** followed the eras: 1.45 times the budget, and 2.3 GiB.

Photos were no longer the trouble: they were at two sites in 4.7 s at the p99. No link was near its cap.

### The other runs

- **2.5 times:** at 120 s, loading lanes took 24% of the largest plant's busy time, and judging and writing ticks 6%. A plant must fold every other plant's orders on a part before it judges its own, so this cost grows with the run.
- **The split:** the thirty plants were through in 7 to 14 s, and the ten in 18 to 36 s. Two of the three that we profiled were half idle, so we infer that round trips pace the backlog.
- **The storm:** half of the plants were through in 21.5 s. The run's own readings, which time and check each shift at each plant, took about a fifth of a plant.

## The second set: eras near their archives

This build was `1346a938`, which chooses signers near the archives and overlaps their round trips, with the change that fetches photos beside their shift. It lacked the cheaper dropped lanes.
The set was slower: a median plant lost 9% of its time, eleven lost over 10%, and the worst lost 32%. It took 59 core-hours, of which 14 went in waiting for the build.

**[The working day](reports/nearer-eras-working-day.txt) again did not hold,** and we stopped it unchecked at 370 s. Catch-up took 2.7 s at the median and 26 s at the p99. The largest plant was overloaded from the first seconds.

- **Eras went twice as fast, and that is half of what is needed.** One took 10 to 17 s, and they were 248 s behind at the end. With no load they carried 3.2 MB a second.
- **A signer is now short of cores too.** An era cost it about 4 s of a core, and it got 0.2 to 0.3 of one. It still slept about 5 s for each era, on directories that it read one after another.
- **Quicker eras bring more drops.** A median plant computed on 1.07 cores and had 0.32 idle. Its drops took up to 0.2.

## The last questions

Neither day was read back, since the largest plant never answered all its orders. So two questions are left, and each needs the reference fleet:

1. Does the day hold with the cheaper dropped lanes, and with the largest plant's mates judging its orders?
2. Is every answer right at full size with archives, drops and photos, through a power loss at the largest plant? A day with half of the orders should end, and can then be read back. Its times meet no target.

## The third set: cheaper dropped lanes, and shared orders

This build was `05b3f8e3` without a few small fixes, and every plant had `--share-orders when-loaded`. A median plant lost 7% of its time, ten lost over 10%, and the worst lost 30%.

**[The working day](reports/cheaper-lanes-working-day.txt) held for about 100 s, and then did not.** We stopped it unchecked at 305 s. In its first minute, catch-up took 0.8 to 1.4 s at the median and about 2 to 4 s at the p99.
Over the whole run those were 2.5 s and 71 s. The largest plant answered about 60% of its orders, and eras were 174 s behind.

- **Mates judged only 756 orders.** A mate judges only while its load is low, and the largest plant's mates had under 0.3 of a core idle. So the run says nothing of what sharing gains, but that it cannot save this day.
- **Drops now cost each plant 0.3 to 0.4 of a core** once they reach the day's own log. That took the largest plant's last idle time. At one plant, keeping recent parts took 15% of the busy time and folding the catalogue 9%, and both expand the same shifts again.
- **A plant that falls behind spends its cores on comparing.** One site fell over a minute behind. At one of its plants, 37% of the busy time went in looking up the tips that peers' comparisons showed, on the state machine's thread, and imports got under 5%.

### A fleet that starts from copies

We meant to play the day with half of its orders from a copy of the same preparation, with the buckets put back. Copies are rebuilt plants, which search the archives for eras with no certificate before they serve.
**After five minutes, 30 of the 40 were still searching,** and we stopped the run. The servers had sent 114 GB for archives of 2 GB. This build lacked `15605178`, which spares that search a fetch of each object.
A waiting plant also spent half of its busy time listing every enrolment, of which there were 6,000, for its own declarations. So a prepared folder does not yet save time on the working day.

### A short day with a power loss, to check answers

So we prepared afresh, with `--parts 200000 --tablets 900 --duration-s 180 --order-rate 2000 --disk-budget 512MiB` and no sharing. The largest plant lost power at 89 s. Its generator was back in a few seconds, and the plant took 19.5 s more to be ready.

- **[The run](reports/short-day-with-a-power-loss.txt) was only partly checked, and nothing that was checked was wrong.** Eighteen of the 40 plants read back their trails, readings and photos, and every tablet's readings matched its plant's.
  The other 22 were still reading after four minutes, when we stopped them. Those were the twenty at the four far sites, the largest and one more. The plants' hashes were not compared.
- **The largest plant did not recover while the load lasted,** even at half of the orders. Catch-up took 172 s at the p99, and 8.5% of all orders and 2.7% of the holds were refused.
  About 200 orders were still open 240 s after the end, so the run failed. We started every plant again to finish it and to read back.

The third set took 107 core-hours. **So these sets read no working day of 40 plants back whole, and did not play the rough day.** [The last runs](full-size-at-the-end.md) did both.

## What the runs changed

- **A photo counts at two sites only where that is shown.** The report had taken two archives for two sites, though on one machine they are local folders that take a photo sooner than another site can.
  An archive now counts only at the site that `--archive-site` names. Leaving out the photos that were only seen archived would drop the slowest ones, so with over 1% of those the report gives no time.
- **ASCII gauges skip Unicode's normaliser.** The laws made a gauge plain for each measurement of a part with a voided gauge, which took 3% of a plant by 520 s. A minute's run has too few voids to show that.
- **The generator's meter keeps its files open,** and reads a thread's state only if the thread has run. It had taken 1 to 1.6% of a machine's busy time. The rest of the generator is nearly all the kernel's work for its requests.

## Wrong guesses and mistakes

- We expected the signers' cores to limit eras, as they do on one machine. They were nearly idle.
- We traced the threads named for eras, and found no signer. Late eras run on the threads that fetch.
- We started the second set when its build seemed nearly done. Link-time optimisation took five more minutes on a busy machine.
- `perf record -p` fails when a short thread ends just as it attaches, which cost four profiles. Recording the whole machine does not.
- SeaweedFS sometimes fails every read after a restart. So we copy a bucket's objects out, and put them into a fresh server.
