# Streams, sick plants, stamps, eras and upgrades, checked from outside

A model that wrote none of the product taught [the recorded check](../promises/README.md) the mechanisms that no recorded run had covered, and played it.

## Why plants stayed over their budgets at buckets

[Two runs of `photos-buckets`](promises-of-photos.md#recorded-runs) had ended with plants that dropped nothing, and one with differing history hashes.
Two more runs, on eight cores each, showed the first again: seven of eight plants said that they had been reading the archive for 49 to 85 s.

- **The buckets were not failing.** No request failed after the last heal, and a photo came through the same proxy in 50 ms. The status gave `Connection reset`, because that was the last round's report, and the next round had not ended.
- **The product was at fault.** A third run took stacks of each plant that had been in one round for 30 s. Twelve of twelve were in the search for eras with no certificate, which `found --force` had begun.
  The search did not know three kinds of block of format 3, so it fetched each such object whole in case it was a manifest. It also went through its 256 folders one by one, with 50 ms for each request. No drop is planned meanwhile.
  The search now knows every kind, and a plant searches 16 folders at once, as `archive verify` did.
- **The hashes were the harness's fault,** by inference, since that record is gone. A plant seals a witness up to a minute after the last entry. The ending had waited 50 s for drops, and then took each status once.
  It now asks again for up to 5 s, as `faults/` did. Both new runs had one hash.

Wrong guesses: the proxy's limit of open files, a race for the file `id`, and the serial read-back of logged photos. The race is real but harmless.
Of 32 races of four conditional writes at SeaweedFS 4.18, each had one winner and took 2 s, and the first gave one writer a 500. The file `id` was never cut short.

## What is new

| mechanism | load and faults | checks |
| --- | --- | --- |
| Streams of orders | In every theme. A third are broken off, and sent again at any plant. | Each line as an order; `a stream answers each line`, `keeps its turn` |
| Stamps and withdrawals | In every theme but `clocks` and the upgrades | A model of the verdicts; `stamps are listed`, `back a release`; the checks of lots |
| Single values of connected tablets | In every theme, and `crowd` | P1, and `P5 gaps` |
| Hung disks, narrow lines, draining | `sick`, `sick-sites`, `eras-sick` | `a hung disk …`, `work goes on beside a sick plant`, `a stop fails no order` |
| Compressed backlogs | `backlog`, over a round trip of 50 ms | All |
| The search after lost plants | `lost-side`, `eras-disaster` | `P1 archived`, against exports that are taken from the archives before the certificates go |
| One writer of eras, and shared read-backs | `writers` | `one plant writes eras`, `eras go on`, `a drop rests on sound copies` |
| Mixed releases | `rolling`, `eras-rolling` | `finalising waits for old plants`, `laws 6`, and all others |

## Runs

The machine's other cores were compiling, and its host took about a tenth of the time. A run is *starved* if it shared its cores with the compilers.

| theme and seed | build | cores | verdict |
| --- | --- | --- | --- |
| `photos-buckets` 9102, 1230001 | `78ecab24` | 8 each | Stopped after six minutes, and not judged. `plants drop` would have broken, as above. One barrier of 1230001 took 26 s. |
| `photos-buckets` 77, and 1230001 again | `78ecab24` | starved; 8 | Only for the server's log and the stacks |
| `mixed` 1 | `78ecab24` | starved | `errors have a cause` broke. The new client asked tablets for `/v1/recalls`. |
| `sick` 1255002 | `78ecab24` | 8 | Three checks broke, each by a fault of the harness: (a), (b), (c) below. |
| Three hosts, seed 5, with two power losses and a wipe | `78ecab24` | starved | `copies`, `feed` and `P2 replay` broke. The merge widened a kill past the next start, a feed that began anew was not recorded, and (a). |
| `disaster` 3 | `78ecab24` | starved | (b), and `P5 refused` wanted two sound files that were lost with every plant. |
| `rolling` 2 | `78ecab24` | starved | (c), and `laws 6`: a reading at a frontier from before finalising goes by laws 5, as the specification says. |
| `mixed` 1306003 | `78ecab24` | 5 | All 103 checks held. |
| `writers` 1306001 | `78ecab24` | 5 | Stopped after six minutes. One barrier took 32 s. Dropped eras were unsound in one archive, which looked like a loss. The fault's own code had garbled old objects when a plant synced them after reading them back. |
| `eras-disaster` 1306002 | `78ecab24` | 5 | Stopped after six minutes, in the read-back, and not judged. It had come to rest, and each archive verified. |
| `eras-short` 1, `sick` 1316002, `mixed` 1316003, as in CI | `78ecab24`, debug | 5 each | All 113, 108 and 100 checks held. |
| `eras-short` 1323001, `sick` 1323002, `mixed` 1323003, as in CI | With original files, debug | 5 each | `P4 basis` broke in the last two, by (d). The first was judged after that was mended, and all 115 held. |
| `crowd` 1330002 | With sharing, switched off | starved | Stopped, since it had needed 163 s to start. |
| `two-disks` 1330001 | The same | starved | `P9 out-of-touch` broke by (e). One barrier took 25.2 s, and a restored plant was not ready 11 s after a heal. Those two stay broken. |
| `shared` 1340001 | With sharing | starved | `P9 out-of-touch` broke by (e), and holds on the same record now. |
| `shared` 1326001, `eras-shared` 1326002 | With sharing | 5 each | All 107 and 118 checks held. Mates judged up to 474 and 681 orders for one process. |
| `backlog` 1326003 | With sharing, switched off | 5 | All 106 checks held, but the clients were too few, and no backlog was streamed. The round now counts its ticks. |
| `photos-buckets` 1358001, with the mended search; `lost-side` 1358002; `eras-short` 1358003 | With the faster eras | starved | None ended in six minutes, at a load of 330. One `backup` took over 90 s, and three barriers missed their 25 s. In `lost-side` the lost plants had made no era, and the round now waits for one. |
| `three` 1416004, `mixed` 1416003, as in CI, with [the stricter checks](one-recorded-check.md#what-a-second-reader-found) | With the new lanes, and photos fetched ahead, debug | 4 each | All 102 and 103 checks held. |
| `sick` 1416002 | The same | 4 | The time limit stopped its last backups, which broke `commands` and `P8 recovers`. All else held. |
| `eras-short` 1416001 | The same | 4 | **`errors have a cause` broke once, by a fault of the product.** See below. |

In `eras-short` 1416001, a plant was asked for a photo just before that was archived. The plant found it nowhere, then saw its log call the photo archived, and answered 503 `archive-stalled`.
Both archives had a sound copy. A plant now searches again if the photo was archived during its search. That mend has no test of its own, and no run has tried it.

**No run showed a loss or a wrong answer, but much is unplayed.** No whole run has judged `writers`, `lost-side`, `eras-disaster`, a streamed backlog, or `photos-buckets` with the mended search.
`hubs`, `peak`, `relays`, `flood`, `crowd`, `sick-sites`, `eras-sick` and `eras-rolling` have never been played. `rolling`, `disaster` and `hosts.py` were not played again after their mends, nor were the older themes with the new checks.

On the record of `mixed` 1306003, 252 of 296 planted violations were caught, every story among them. That record lacked the calls for 39, and five need two things to meet in a run, which CI therefore passes over.
Three right tellings broke their checks by what the run had left behind, and now clear that first. With the later stories, 270 of 312 were caught on `mixed` 1323003. `eras-short` 1416001 caught 11 more, and was too short for
`an archive's export is whole`, which has a second violation now.

The harness's faults:

- (a) A tablet refuses to export an assembly whose component has left its list and is owed a void. The manual says so. The ending then asks with `as_held`.
- (b) A withdrawal was sent as a lot's recall, which plants refuse.
- (c) A new client's order made a part exist before its shift came, and a probe took that for a part of the shift.
- (d) The model took a reading's fields only from values and revisions. The laws take them from every patch, and a load's note now has some.
- (e) The new rule for the cause of `out-of-touch` took a wiped plant for sound once it was ready. It helps no release until its doubt has ended. The rule now counts it until the next barrier, and a story is planted beside that.
