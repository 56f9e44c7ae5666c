# The last fault runs

A model that wrote none of the product listed the manual's promises, and played [the recorded check](../promises/README.md) with new seeds.

## Promises and their checks

| page | promise | checks |
| --- | --- | --- |
| [Guarantees](../docs/guarantees.md) | P1 to P9 | Those with their numbers |
| | No release against a failure or a recall | `failures stop releases`, `recall stops releases`, `lot stops releases` |
| | A retry counts once, and the feed misses nothing | `P8 once`, `keys`, `an old retry counts once`, `feed` |
| | A failing disk gives an error, and no damaged bytes | `errors have a cause`, `P2 same basis` and `a photo has its bytes`, in the themes of disks |
| | What an earlier release stored reads the same | `rolling` and `eras-rolling`, for `cb3e7c20` only |
| | Where the copies are, and when a disk has caught up | `copies`, `sites`, `synced`, `P8 own orders`, `P8 empty` |
| | A missed hold or failure makes an escape | `P4 basis` |
| [Stamps](../docs/stamps.md) | A release needs fresh stamps of different people | `verdicts`, `stamps are listed`, `stamps back a release` |
| | A withdrawal holds each stamped part | `lot held`, `lot stops releases` |
| | Warrants run out; `--since`; a registrar's withdrawal; stamps of operations, dispositions and revisions | **None here** |
| [Auditing](../docs/auditing.md) | A replay gives a node's bytes, by both verifiers | `P2 replay`, `an archive's export is whole` |
| | An export has each known recall | `recall exports`, `struck exports` |
| | What was known at a time | `dated exports`, which is new |
| | A kept file stays | `a load names its file`, `P1 photos` |
| | An altered export is refused; `--compare`, `--min-plants`, `--why`, `replay --original` | **None here.** They need no fault. |
| [Upgrading](../docs/upgrading.md) | Old and new run side by side, and a node can go back | Every check, in `rolling` and `eras-rolling` |
| | Finalising waits for old plants, and then switches the laws | `finalising waits for old plants`, `laws 6` |
| | Old tablets in a finalised fleet; finalising with the root key offline; the old program's refusal afterwards | **None here** |

| mechanism | where it meets wipes, restores, splits and failing archives |
| --- | --- |
| Photos sent ahead, eras' uploads, recent parts | Each theme with archives. The load keeps a few parts busy and lets others rest, and plants drop every few seconds. |
| The catalogue's copy in a backup | Each restore from a backup in those themes. Every plant's listings are judged in the end. |
| Kept originals | Each theme but `clocks` |
| A mute plant | One-way splits in any storm, and `hubs` |
| Releases that fetch ticks | Narrow lines in any storm, `sick`, `sick-sites` and `hubs` |
| Paused keepers | **It had met none.** A plant tells a pause from a cut only on a direct link, and every link here had a proxy. The new theme `direct` has none, and so has no splits. |
| Dated exports | **They had met none.** An auditor now asks for them in `lost-cause`, `lots`, `years`, `eras-restores`, `eras-sick`, `hubs` and `direct`. |

No check shows that a mechanism was used in a run, only that the answers were right.

## Before the last changes

Each run had six cores of its own, while the other cores compiled. The seeds are from 1611001 up, and the table gives their last two digits.
Most of these themes had never been played to the end. `a3b62611` was a plain release build, and `cc89ba68` had no link-time optimisation.

| theme | seed | build | verdict |
| --- | --- | --- | --- |
| `writers` | 04 | `cc89ba68` | All held. |
| `eras-disaster` | 05 | `cc89ba68` | All held. |
| `hubs` | 08 | `cc89ba68` | All held. |
| `peak` | 09 | `cc89ba68` | All held. |
| `flood` | 11 | `cc89ba68` | All held. |
| `years` | 01 | `a3b62611` | `P9 out-of-touch` broke once by (1), and `errors have a cause` once by (2). |
| `lost-side` | 02 | `a3b62611` | `errors have a cause` broke once by (2). |
| `photos-buckets` | 03 | `a3b62611` | `archive mend` ran out of its 90 s, and five checks broke, by (3). `needs no archive` broke by (a). |
| `photos-buckets` | 17 | `cc89ba68` | `P8 recovers` and `dead neighbour` broke by (4), and `errors have a cause` by (b). |
| `eras-rolling` | 06 | `cc89ba68` | `answered` and `listings` broke by (5). `feed` and two checks of photos broke by (c). |
| `eras-sick` | 07 | `cc89ba68` | `answered` broke 22 times and `listings` 31 times, by (5) and (6). |
| `backlog` | 13 | `cc89ba68` | `P9 out-of-touch` broke twice by (d), and `the backlog is long` by (e). |
| `relays` | 10 | `cc89ba68` | `P8 recovers` and `P9 out-of-touch` broke by (7). |
| `crowd` | 12 | `cc89ba68` | `P8 recovers`, `P9 out-of-touch`, `dead neighbour` and `keepers` broke by (7), and `answered` by (6). |

A second `eras-sick` was started by mistake and destroyed by the removal of the first one's folders. A short `direct`, with seed 1614001 on shared cores, held.

**No run showed a loss or a wrong answer.** These were the product's faults, or may be:

1. **A release was refused after 0.62 s, where the limit is 1 s.** The core read its clock, handled its other inputs, and only then took the orders that had come. So after a long turn an order seemed older than it was. This is fixed.
2. A photo that was archived during its search got 503. [That was known](promises-of-the-working-day.md#runs), and the build lacked the fix. No later run showed it.
3. The search for eras took over 70 s, so plants stayed unready or over their budgets. The build lacked [the fix for SeaweedFS's listings](bugs/bucket-listed-other-folders.md). With that fix, the search and `mend` ended, and each plant was within its budget.
4. **Catching up from buckets misses the deadlines.** Three of four plants lost their disks at once, and the barrier took 33 s, against 25 s. Single plants took 14 to 24 s, against 10 s. Each request took 50 ms. This is open.
5. **Cold exports and listings took over a minute,** at plants with 32 MiB and up to 400 MB of history. An assembly's export grew from 0.1 s to that in four minutes, also at an unoptimised `cb3e7c20`. A short profile during the listings
   was led by copying, hashing and decompressing, so the plants probably fetch the same blocks again and again. This is open.
6. **A tablet took up to three minutes to give a page of its feed,** while its deep reads took up to 3 s. From reading the code, the feed asks of each changed part whether it awaits a recall, and each such question walks
   all components again. The load has 40 tangled assemblies, and recalls a gauge every few seconds. This is open. Only the new wait for given-up reads showed it, so CI leaves that wait out.
7. `relays` has 20 plants and `crowd` has 250 tablets, on six cores that also run the clients and one proxy for all links. One plant heard no other for 5 s with no fault, and others made do with one copy.
   We take that for overload, but did not trace it, so those checks stay broken.

The old sighting of [a differing deep read at a tablet](bugs/seen-with-no-test.md) did not come again. All 384 such reads in `years` held, as did over 6,000 deep reads in all.

These were the harness's faults. In (a) to (d), a check demanded what the specification rules out. Each now goes by the specification, and has a story on each side of the new line.

- (a) A hold in a stream shares the refusal of an earlier line about its part.
- (b) A photo that no plant has yet gets 503 if even one archive fails.
- (c) Photos go into eras, and a restart may cost a cursor, until the fleet is finalised.
- (d) An order with a reused key also waits behind a release, and may so cause its early refusal. The record had those calls, and the check had not looked at them.
- (e) The round split four plants in half, so every client waited for a release and only 1,899 ticks were made. It now leaves a majority.

(a) and (d) could have failed CI's short runs by chance.

## After the last changes

These ran a plain release build of `0d2f4887`, with seeds from 1728001 up. Four ran at once on six cores each, and small fleets on four more. Records were judged on the same cores, but only in their idle time.
The Python verifier replayed three exports of each run. The machine's host took up to 15% of the time, and the runs shared one disk. **Of 32 runs, 20 held. None showed the loss of acknowledged work, or a wrong reading or verdict.**

| theme | seed | verdict |
| --- | --- | --- |
| `backlog` | 02 | All 108 checks held, over 12 faults. |
| `peak` | 04 | All 102 checks held, over 18 faults. |
| `disaster` | 11 | All 105 checks held, over 12 faults. It had four cores. |
| `rollback` | 32 | All 108 checks held, over 27 faults. It had four cores. |
| `three` | 34 | All 104 checks held, over 24 faults. It had four cores. |
| `small` | 49 | All 104 checks held, over 26 faults. It had four cores. |
| `rolling` | 08 | All 102 checks held, over 50 faults. |
| `long-split` | 10 | All 107 checks held, over 16 faults. |
| `sick-sites` | 13 | All 107 checks held, over 25 faults. |
| `two-disks` | 15 | All 107 checks held, over 21 faults. |
| `shift-change` | 18 | All 105 checks held, over 22 faults. |
| `direct` | 19 | All 102 checks held, over 15 faults. |
| `mixed` | 21 | All 105 checks held, over 15 faults. |
| `restores` | 22 | All 105 checks held, over 17 faults. |
| `lost-cause` | 23 | All 108 checks held, over 25 faults. |
| `lots` | 27 | All 111 checks held, over 18 faults. |
| `budgets` | 29 | All 111 checks held, over 44 faults. |
| `sick` | 33 | All 109 checks held, over 35 faults. |
| `members` | 35 | All 106 checks held, over 23 faults. |
| `sites` | 37 | All 110 checks held, over 31 faults. |
| `eras-restores` | 01 | **Not judged.** A backup ran out of its 90 s by (8), which ended the run. |
| `years` | 03 | `answered` broke 17 times by (5) and (6), `a dry run is true` twice by (10), and `errors have a cause` twice by (11). |
| `lost-side` | 05 | `P8 recovers` and `dead neighbour` broke by (8). |
| `eras-power` | 06 | **Not judged.** It was stopped after 19 minutes, when the files for undoing writes had nearly filled the disk. |
| `budgets-power` | 07 | `feed` broke once, by [a known issue](../cases/feed/cursor_is_refused_after_letting_go_and_a_kill.py): a tablet was killed 0.1 s after it had let go. |
| `photos` | 09 | `archives are whole` and `an archive's export is whole` broke by (9), `answered` once by (5), and `P7 cost` once by (12). |
| `hosts.py` | 12 | Three hosts on loopback, two of them killed and one wiped. `errors have a cause` broke by (f). All held on the same record after that mend. |
| `flood-clones` | 71 | `P8 recovers`, `dead neighbour`, `P9 out-of-touch` and `P8 comes to rest` broke by (13), `P7 cost` twice by (12), and `forks` by (h). |
| `places` | 14 | **Not judged.** It was still reading back after 18 minutes, and was stopped. |
| `power` | 17 | `listings` and `struck held` broke by (g). |
| `counting` | 36 | **Not judged.** It was played, but the time ran out while its record was judged. |
| `site-loss` | 38 | `P7 cost` broke once by (12). |

**The time did not suffice for 39 of the 70 themes.** These were played only on the earlier build: `photos-buckets`, `hubs`, `relays`, `flood`, `crowd`, `eras-sick`, `writers`, `eras-rolling`, `eras-disaster`.
These were not played here at all, though CI plays a short `eras-short`: `site-power`, `clones`, `disks`, `brokers`, `no-loss`, `stolen`, `frayed`, `sectors`, `wide`, `slow-disks`, `failing-disks`, `named-keepers`, `everything`, `again`, `doubts`, `webbed`, `webbed-no-loss`, `power-and-loss`, `eras`, `eras-short`, `slow-archives`, `buckets`, `clocks`, `budgets-restores`, `budgets-disks`, `budgets-members`, `eras-members`, `eras-clones`, `eras-disks`, `years-disks`.

What the product did:

8. **Deadlines were missed on busy cores.** Three wiped plants of six were ready after 53 to 60 s, against 25 s. The earlier run of that theme had met the limit, so a regression is not ruled out. A running tablet's backup of 210 MB
   went on steadily for 110 s, and took 10 s once the tablet was stopped. Both fell in the minutes when tasks waited for the disk for a third of the time.
9. **One archive ended with a rival era that has no certificate,** and whose history no later era has. Its number fits a plant that was wiped as it wrote that era. `archive verify` and `archive export` say so and name the remedy,
   as [the specification](../spec/archive.md) demands, and no acknowledged entry was lost. But three plants had lost their disks, after which plants search for such eras. **Why that search did not bring it back is not traced,** since the folders had been deleted for room.
10. Two of 187 dry runs of a lot's recall also listed a part outside the lot as becoming an escape. One of those parts got another recall's void at that moment. From reading the code, a dry run pays every step that a part is owed. This is open.
11. The fix for (2) was incomplete. Two photos got one 503 each as they were delivered and archived, and a retry got them. From reading the code, the last attempt after a fetch did not search again. It now does, but that came after these runs, and has no test of its own.
12. Four syncs with nothing missing cost too much. One sent 52 kB just after its tablet had let go of history. Three at tablets that had been wiped took 2.6 kB, or 11 round trips. None is traced.
13. Two plants of four lost their disks in a flood, and missed the barrier. The runner then never gave the `found --force` that the statuses asked for, so they ended out of touch. The earlier refusals of releases are not traced. We suspect overload, as in (7).

A change that was meant for (6) is in this build, but a page still took over a minute in `years`.

The harness's faults:

- (f) The merge of several hosts' records widened each call's time, but not that of its error, so provoked errors had no cause.
- (g) The ending skipped its wait for stillness if the fleet came to rest between two looks. A plant's own hold came 5.5 s after its void, which the specification allows, but after the last trails were read. This could have failed CI by chance.
- (h) A wiped clone's fork was expected under the clone's name, and not under its writer's. That record was not judged again.
- A command that ran out of time ended the run. A backup, `mend` or `verify` now breaks its check instead, and the rest is judged.

A wrong guess: we planned three minutes for a plain theme and six for one with archives. The latter took 6 to 19, mostly since each barrier that runs long adds history, which the ending must read from the archives.

Product changes that landed after `0d2f4887` were in none of these runs.
