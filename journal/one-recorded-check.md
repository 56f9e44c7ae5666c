# One recorded check

There were two programs that ran real fleets under faults and judged the record: `faults/` and `promises/`. CI ran only the first, and every new mechanism was taught only to the second.
A change of the product's answers then crashed the first in CI, where it was mended with an excuse that was too wide. So `faults/` is folded into [`promises/`](../promises/README.md), and deleted.
Its last version is in the parent of the commit that added this page.

Keeping the old checker beside the new runner would have been less work, but it reads another record, and would have left two models of what a node has shown.
So each rule was written again on the record of `promises/`. The tables say where each piece went. **New** marks what only `faults/` had.

## Faults

| in `faults/` | in `promises/` |
| --- | --- |
| `kill`, `pause`, `blackout`, `neighbour`, `restore`, `unindex`, `flip`, `reset`, `silent`, `one-way`, `unmount` | `Nemesis.storm`, `dead_neighbour`, `Archives.vanish` |
| `wipe`, which leaves only the keys | **New:** half of the wipes of `Nemesis.lose_disk` |
| `slow`, 400 kB a second | **New:** `Nemesis.narrow`, in a fifth of all storms |
| `unfloor` | **New:** `lose_a_floor`, in `eras`, `eras-power`, `buckets` and `years` |
| Any fault in the first 250 ms of a large sync | **New:** `harm_during_a_sync`, in `mixed` |
| Every plant wiped, by chance in a small fleet, and `--start-alone` | **New:** `disaster`, `eras-disaster` |
| Themes `eras`, `rollback`, `lost-site` | `eras`, `rollback`, and `site-loss` with `site-power` |
| Theme `lost-cause`, whose plant is down for 14 s | **New:** a third of the rounds of `lost_cause` |
| Themes `backlog`, `flood`, `crowd`, `two-disks`, `peak`, `relays` | **New:** the same names, in `peaks.py` |
| Theme `sites` | **New:** `hubs` |
| Several machines | **New:** `hosts.py` |

One thing differs. `faults/` drew each fault's start and length alone, so two cuts could overlap. Here one cut is in force at a time, beside any narrow lines and faults of nodes,
and `fray` cuts a fifth of all links at once.

## Load

| in `faults/` | in `promises/` |
| --- | --- |
| Single patches, half with no key | **New:** `clients.trickle`, at every tablet |
| Reads the moment that a plant starts or a shift shows; races with `expect`; an order sent twice at once | **New:** `eager.py` |
| A release that is sent again with `allow_stale` | **New:** `shop.patient_releases` |
| The courier's damaged copies of bare and sealed packs | **New:** `bad_files.courier` |
| Calls that wait 60 s | **New:** `watchers.patient_caller` |
| A backup and a restore of each node, and an idle sync of each tablet, in the end | **New:** `rehearse_a_restore`, `ending.sync_idly` |
| Shifts, orders, recalls, readers, auditors, feeds | `clients.py`, `shop.py`, `watchers.py` |

## Checks and their planted violations

A name in quotes is a story of `planted_stories.py`, which is told rightly and wrongly as in `faults/tests`. The other names are in `planted.py` and its two lists.

| check | is now | its violations are now |
| --- | --- | --- |
| `saved` | `P1 patches`, `orders`, `shown` | `P1 patches`, `P1 shown`, "a synced patch needs both disks destroyed", "a restore excuses only…", "three copies outlive two disks", "two sites outlive…", "a disk destroyed before the order…" |
| `durable` | `P1 durable`. **New:** the count under a lost head. | `P1 durable`, "a lost head hides no shrinking" |
| `unsent` | `P1 patches` and `photos`, by `Losses.deliveries_lost` | The two "a tablet says that a plant has…" |
| `offline` | **New:** `P1 unsent` | "a tablet does not count its photo" |
| `catch-up` | `P8 own orders`, `P8 caught up`. **New:** what every other plant had shown. | `P8 own orders`, "a wiped plant lacks what every other had shown" |
| `empty` | **New:** `P8 empty` | Three stories |
| `unaided` | `force is for a disaster`. The runner starts a plant alone only after it has wiped every plant, so any other need breaks `P8 recovers`. | `force is for a disaster`, `P8 recovers`, "a backup of an empty plant answers". The five other stories were about when that help is excused, and it no longer is. |
| `stranded` | **New:** `stranded` | Two stories. The first stands for both that had no loss. |
| `synced` | `synced` | `synced` |
| `changes` | `feed`. **New:** a cursor from before a wipe. | `feed`, "a cursor from before a wipe is taken" |
| `identical` | `P2 same basis`, `identical`. **New:** one hash has one count, in `P2 one hash`. | `P2 same basis`, "one hash has two counts" |
| `whole` | `P3 whole`, `probes`, `whole ticks`, `causes`. **New:** `P3 whole shifts`. | `P3 probes`, `P3 whole`, `P3 causes`, "a piece shows before its mark", "a mark excuses no later shift" |
| `gaps` | **New:** `P5 gaps` | "a plant admits a shift after a gap", which has no mark |
| `pieces` | `pieces`, and `P4 basis` for a reading's pieces. **New:** the writer's own copy, and `adopted_parts`. | `pieces`, `P4 basis: other pieces`, and three stories |
| `basis` | `P4 basis`, by the whole laws. **New:** a reading's hash, in `P2 one hash`. | `P4 basis`, `: another than was asked for`, `: a patch beyond it` |
| `position` | `P6 position`, and `P1 durable` for what a patch builds on | `P6 position` |
| `replayed` | `P2 replay` | `P2 replay`, `: refused` |
| `deep` | `deep reads`, `P8 caught up`, and `stale components` as below | `deep reads`, `P8 caught up: a component`, and three stories |
| `listed` | `listings`. **New:** the whole listing, and one status at one frontier. | `listings`, `: a page`, `: the lane of recalls`, `: another status`, `: an old status` |
| `framed` | `P2 same frontier`. **New:** `P4 frontier`. | Three stories |
| `searched` | `paged trails`, `listings`, `uses`. **New:** the rows of `uses`. | `paged trails`, `listings`, `uses`, `: a status` |
| `photos` | `P1 photos` | `P1 photos` |
| `expect` | `verdicts` | `verdicts: expect` |
| `receipts` | `an answer is its receipt`, `P6 ids`. **New:** a patch's writer. | `an answer is its receipt`, `P6 ids: another value`, `: another writer` |
| `keys` | `keys`. **New:** no receipt on top of another of its key. | `keys`, `keys: decided again`, `saved only where lacking` |
| `copies` | `copies`. **New:** dead plants, and links that are cut singly. | `copies`, and three stories |
| `keepers` | **New:** `keepers` | Three stories |
| `release` | `P8 release`, `failures stop releases`. **New:** what another plant has deferred. | `failures stop releases`, `P8 release: an open finding`, "a plant releases past a flag that another has deferred" |
| `blind` | `P9 not blind`, `in touch`, `over half` | The same three. The right telling of a minority's order is every run's. |
| `stale` | `P9 allow_stale`, `out-of-touch`, `nothing written`, `P8 comes to rest`. **New:** a refusal's cause, and `waited_for_touch`. | Those three, `P8 comes to rest: out of touch`, and six stories |
| `recalls` | `recall stops releases`, `recall voids` | The same two |
| `once` | `P8 once`. **New:** a plant's count of entries, and a mark's lane. | `P8 once`, `: the count`, `: a hold for no half move`, two stories of moves, "a mark names a run of another lane" |
| `forks` | `forks`. **New:** tablets that wrote blind on a new disk, and reports during the run. | `forks`, `: for a while`, "a restored tablet's fork goes unreported". An adoption excuses only the shift that it marks. |
| `refusal` | `P5 refused`, `sound history is taken` | `P5 refused`, `: the sound half` |
| `idle-sync` | `P7 cost`. **New:** every tablet, and round trips. | `P7 cost: an idle sync` |
| `behind` | **New:** `behind` | Two stories |
| `verified` | `P2 verify` | `P2 verify` |
| `backups` | `commands`. **New:** a restored plant that is not ready. | `commands: a restore`, the five about backups, "a restored plant makes a backup…" |
| `progress` | `P8 recovers`, `comes to rest`, `errors have a cause`, `answered`. **New:** `a node stops`, codes that belong to one call, and withheld parts. | "a node dies unasked", "a call hangs", "a tablet refuses work", "…catching up on a photo", and three "a tablet withholds…". The second of those sets its list anew. |
| `restart` | `dead neighbour`. **New:** every status, 10 s after a plant's last fault. | Seven stories |

The rules that need every fault to be known apply while no plant joins, leaves or runs twice, and not with `--keeper` or plants that only dial out. `faults/` had none of those.

## The stale component

The excuse in `faults/` let a tablet show any component as not held until its first sync, and asked nothing of components that it showed. `promises/` was wider still: it took any such component for one in work.
Both are replaced by `stale components`, for each component by itself:

- It may be not held only if no plant has served it on this disk since it last joined the list. Tablets now read an assembly just after each sync, so that is tried often.
- If it is surely off the list, it may not count as released.

## Three checks that had been loosened

[They were loosened](promises-of-founding-and-struck-values.md#runs) after one run. Each was judged again against the specification.

| check | verdict | now |
| --- | --- | --- |
| A release may omit a second copy of a settled failure. | The promise is that a plant judges each order twice, against what is settled and against all that it holds. The excuse read the part only with the copies, and also covered copies that had long spread. | A copy that has provably spread must be built on. Every release that leaves out any patch which its plant held must read `released` with all of them. That also covers values that fail only by the plan, which no check had. |
| A struck hold may name a value that is still spreading. | Right, but the hold could name any value, and so excuse itself. | Each named value must be in question against a named strike, and must have been loaded before the hold. |
| `struck held` demands only that the part does not end `released`. | As strict as [the rule](../spec/struck-values.md): a part with the hold never reads `released`, and one that reads otherwise for another cause is not yet owed it. But the load never took that other cause away. | The check stays. The load now has failing second values, and accepts their findings, after which the hold must come. |

## What a second reader found

A model that had not written the fold read it, and found it weaker than `faults/` in these places. Each mend has a story, but for the last three.

| weaker | now |
| --- | --- |
| A release whose answer was lost, or that was a retry, was judged only against its own past. | P9, recalls, lots and failures go by every receipt for a release, in `Judge.releases`. |
| A minority's release was judged only under a split. | It is judged under any cut, and beside dead plants. |
| Errors passed unless they were listed, and an order with `min_copies` excused any refusal. | Each code has its calls or its fault, and any other error fails. |
| A tablet that follows everything, and shifts with no answer, were not held to `P3 whole shifts` and `P5 gaps`. | They are. |
| Latest trails were not judged, a page of the feed bound nothing, and listings had only old parts. | All three are judged, and so is every receipt with `expect`. |
| Any plant with archives could take a cursor from before a wipe. | It must have leapt since. |
| A wiped plant excused `out-of-touch` until the next barrier. | Only until 5 s after it has said that its doubt is over, if that is earlier. |
| A write that hung passed. | The patient caller also writes patches and holds, and reads the feed. The courier waits as long. |
| CI flipped no bit, and had no fleet of three. | It plays `three`. |

Five more places were weaker. They were looked at again before [the last runs](the-last-fault-runs.md).

| weaker | now |
| --- | --- |
| Only the patient callers' calls had to be answered in a minute. In `faults/` every call had to be. | Of the reads whose callers give up, half keep their links, and must be answered in a minute. CI leaves that out, since it would time an unoptimised build. The other half still hang up, which is a fault that `faults/` lacked. **Writes are still awaited only by the patient callers,** since the checks of turns and losses go by when a writer hung up. |
| A page of the feed bound later reads only by one of its changes. | It binds them by each change of a followed part. |
| `turns` and the struck values had only violations that need a coincidence, which CI passes over. | Each of the four checks has a story. |
| A cursor that was taken after a leap was not held to [the rule](../spec/api.md) that the plant has all that the cursor showed. | It is, with a story. |
| A right telling must pass only its own check, and not all. | **Still so.** A story adds parts that the run's last listings and counts lack, and judging over a hundred stories by every check would take longer than CI's runs. |
