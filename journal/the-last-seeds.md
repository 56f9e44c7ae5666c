# A second reading of changed tests, and the last seeds

A model that wrote none of the product read each test that had been changed with no second reader, traced the open seeds, and then played new ones.

## Tests that had been changed

| test and change | verdict |
| --- | --- |
| `decrees.rs`: after a revocation, a plant may adopt a shift before the command does. | **It was weaker, and is mended.** The command's success had shown that the shift was adopted. An empty list of deferred shifts does not, and a count of no values also holds if the plant has thrown the shift away. The test now demands the shift's value in the trail. |
| `test_tables.py`: a table may have the frontier from before it or from after it. | As strict as is true. Both are the plant's own, and are equal unless a witness came between. The rows are still compared one by one, and a table at a given frontier must name exactly that one. |
| `refused.rs`: only the refusal's first line must end with the row. | As strict. That line still names exactly one row, and the count of saved patches is still 0. |
| The search for stray eras: a real archive of 1,200 eras replaces 20,000 stray objects. | As strict, on another subject. The old test was marked as failing, so no passing demand was lost. The new one has the same bound of a tenth, and demands the exact tips too. Its bound would allow about two requests for each era. No test now shows the cost of objects that no era lists. |
| Ten thousand eras: a row's listing, and no longer a decoded page, must lack the next part's run. | As strict. Pages are no longer kept decoded, and the listing is what a long lane now keeps. The bounds on manifests and round trips are unchanged. |
| The verifier's agreement on confirmations: eight neighbours in place of all pairs. | **It was weaker, and is mended.** Of 5,929 pairs, 117 have the same part and heads, and only those can agree. Twelve of them were left out, among them a sound export beside a revoked writer's. All 117 are compared now, and the programs agree on the twelve. |

These are [the five changes to the recorded check](promises-of-the-working-day.md#runs). They were read, and not run.

| change | verdict |
| --- | --- |
| (a) The ending asks for an export `as_held`. | As strict. It does so only if the refusal names a part that has left that tablet's list, and the replay must still equal the tablet's reading. Elsewhere, `errors have a cause` accepts any tablet's "is owed a void" without working out whether one is owed. |
| (b) A withdrawal is sent with `stamp`. | Only the load changed. Before, no withdrawal was accepted, so the checks now have more to judge. |
| (c) The watcher gives orders on a shift's second and last-but-one parts. | Only the load changed. The probe still reads the first, middle and last parts, and excuses nothing new. |
| (d) The model takes fields from notes. | As strict. The check is an equality, and the laws take fields from every patch. A field on another kind of patch would raise a false alarm, and could hide nothing. |
| (e) A plant that has lost its disk counts as a cause of `out-of-touch`. | As strict as [the assumptions](../spec/assumptions.md#releases). Its first form lasted until the next barrier. It now ends once the plant has said that it counts, and a planted story shows that. |

These were changed during [the last fault runs](the-last-fault-runs.md) and the last work on speed. They too were only read. Each new excuse has a planted story beside it.

| change | verdict |
| --- | --- |
| A streamed hold may share an earlier line's `archive-stalled`. | The API says so. The check is a little wider: the line that stalled first may be about another part of that stream. |
| Three rules for photos and cursors begin only once a fleet's decree has spread. | The specification gives them only to finalised fleets. Until the next barrier the check also spares plants that already have the decree. New fleets are judged as before. |
| One failing archive may cause a 503 for a photo that no plant has been shown to have. | As strict as the table in the page on photos. |
| An order under a reused key counts as waiting behind a release. | As strict. It must still have waited a second. |
| The theme `backlog` cuts off a whole site only if the rest is a majority. | That is one fault fewer in that theme. Such a split made too few ticks for the backlog that the theme demands. |
| CI's short runs do not time the reads whose callers gave up. | That demand is new, so CI demands no less than it did. Long runs have it. |
| With `--give-up-s`, a fleet run's plant may not know an assembly. | As strict. The writers' tallies still miss an answered order, and an order that was given up still fails the run. |
| `cases/room.py` cuts the zeros after an old release's log, if that log ends with a sector. | As strict. It keeps cases out of a stated limit, and no check changed. Two cases still steer into that limit. |
| The test of an escape across a drop in `floor.rs` | Stricter. It has its three cases and a fourth, in both formats. |

## Three old seeds

All three replay at `cc89ba68`.

| seed | verdict |
| --- | --- |
| `photos` 840000033 | The product's fault, and [fixed](bugs/tablets-stream-passed-for-a-plants.md) |
| `photos` 840000110 | The product's fault, and [fixed](bugs/carrier-waited-for-lost-photos.md) |
| `beats` 840000014 | It passes. It has ten plants and about 1,900 ticks, and took 45 s with its trace in the `dev` profile. Its traffic is even until the faults end, and then dies down. |

## Five minutes for a read-back

A plant heeded another plant's word of a read-back for five minutes from when the word came. The checker allowed a minute more, for the reading, the word's way and the drop. So both went past the five minutes of the specification, and the assumptions did not list the case at all.

| option | verdict |
| --- | --- |
| Promise six minutes. | That weakens a promise. |
| Put the reading's age in the word, and read again if a drop outlasts it. | Exact, but a plant whose drops are slow would then read again and again. |
| Heed the word for four minutes. | Chosen. The checker now excuses nothing past five minutes. A plant that drops an era four to five minutes after the others reads it back itself. |

A reading and a drop that together take over a minute can still pass the five minutes, and [the assumptions](../spec/assumptions.md#disks) now say so.

## The last sweeps

Before the last work on speed had landed, 100 seeds from 910000000 were played with each of the 13 themes and with none. So were 100 from 920000000 with each of `photos`, `eras` and `stamps`. None failed.

The last sweep had seeds from 930000000, and optimised builds. It began at `8a9b01e8`, and went on at `0d2f4887`, which has two later fixes. No seed of it was played on the fixes that came after that.
**It fell short of its aim** of 10,000 plain seeds and 1,000 of each theme, since it ran on the time that other work left idle. The planted bugs were not run, but their patches still apply.

| theme | at `8a9b01e8` | at `0d2f4887` | seeds | failures |
| --- | --- | --- | --- | --- |
| Plain | 5,025 | 2,100 | 7,125 | 3 |
| `beats` | 500 | 200 | 700 | 0 |
| `budgets` | 500 | 200 | 700 | 0 |
| `clones` | 800 | 200 | 1,000 | 0 |
| `disks` | 500 | 175 | 675 | 0 |
| `eras` | 775 | 200 | 975 | 5 |
| `leaving` | 500 | 175 | 675 | 1 |
| `links` | 700 | 275 | 975 | 0 |
| `losses` | 500 | 175 | 675 | 0 |
| `members` | 500 | 175 | 675 | 0 |
| `photos` | 800 | 200 | 1,000 | 0 |
| `sick` | 800 | 200 | 1,000 | 0 |
| `sites` | 575 | 225 | 800 | 0 |
| `stamps` | 700 | 275 | 975 | 3 |
| All | 13,175 | 4,775 | 17,950 | 12 |

One more batch, of `eras` 930000625 to 930000649, ran out of time and is not in the table. Played again one by one, 24 of those seeds passed. **`eras` 930000633 was not judged:** it had not ended after 108 s of a core.
Its trace looks like a fault of the product. One archive was put back while the other's share was away, and so eras 29 and 30 were lost. Plants began to archive that history again, and signed rival versions of those eras.
For the 12 s that were traced after the faults, they then failed to make an era for want of an object, said that both archives lack the eras after 16, and took seconds of a core for each simulated second.
We infer no loss: no era past 28 had been read back for a drop, and both archives had those from before the faults. Whether the stall ends is not known, and it has no test.

### Every failure

None was a loss or a wrong answer. A seed replays only at its commit, which is `8a9b01e8` unless the seed has a star, and then `0d2f4887`. A seed stops at its first failure, so its later checks were not made.

These are faults of the product. Each is open, and the first four have tests that are marked to fail.

| seed | what it showed | cause |
| --- | --- | --- |
| `stamps` 930000145 | Plants never dropped, though every log still had the history. | An era's manifest was lost from one archive while the other was away, so the other could never be filled. A plant can write an era again from its log, but does so only for a drop, which needs both archives first. The simulator had also taken the last lasting copy, since it counted one in the folder under an unmounted share. |
| `eras` 930000824\* | A rebuilt plant took a sound archive for a stand-in, refused readings, and asked for `archive accept`. | A lying archive gave the file `addresses` with one bit of an id flipped. That file has no checksum, the false id was the greater, and plants wrote it to every archive. We first feared a loss, since each status said era 0. Every plant had all of the latest era. |
| Plain 930002341 | A sync with nothing missing took 3 kB. | A carrier told its only plant the lags of tablets whose clocks had often jumped. It does so at each sync, until a second plant has their shifts. |
| Plain 930003818 | A sync with nothing missing took two round trips. | A carrier asked for assurance before it let go of a shift. Mostly that is over before the sync that is measured. |
| `eras` 930000783 | A hold could not be read at its own plant after 2.3 s. | That plant, a clone, leapt 0.4 s after the hold, and was still waiting at its start. It had the hold. The known issues already listed this delay. |

In these the product did as its manual says, and the simulator asked for more. No check was changed, so all but the first row still fail.

| seed | what it showed | cause |
| --- | --- | --- |
| `stamps` 930000131, and `eras` 9526 from another sweep | Nothing was archived, since a place had no id. Each status named the remedy. | Rot had taken one id, and a power cut the other. The operator mends a lost id, but passed that over if every place was empty just then. It now also acts if a fault has taken that place's id, and both seeds pass. |
| `stamps` 930000045, and `eras` 930000656 and 930000902\* | No plant ever counted, and each status said to run `found`. | A disk was lost before the founding had ended, or the only plant lost every trace of it. The operator heeds only a status that asks for `--force`. In a trial it ran `found`, and the first two seeds then passed. |
| `eras` 930000710 | A forced retirement was cut off by a leap. | The simulator restarts a leaping plant at once, where a real node gives its requests 5 s. That is from the trace, and was not tried. |
| `leaving` 930000619\* | A retirement said that it had only begun. | Five of eleven plants were in touch. The checker counts only the nine that were left, as in [`leaving` 610000098](seven-seeds.md). |
| Plain 930005516\* | A carrier kept a shift that every plant had. | It had met a plant that the fleet had retired and, by inference, forgotten. The specification says to revoke such a plant, as in [`budgets` 7711317](seven-seeds.md). |
