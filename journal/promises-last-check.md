# The last check of the promises

A model that wrote none of the product ran [promises/](../promises), reviewed its excuses, and extended it. All verdicts are model-labelled.
[The check before](promises-for-years.md) never had a clean run with archives, but its machine was starved. These runs had six cores of their own, and fourteen in the last round.
Up to four ran at once on each set of cores. Their folders were in memory, so only the themes with a slow disk or a power loss had syncs that took time. All builds were release builds.

## What was broken

| seed | what clients saw | cause | outcome |
| --- | --- | --- | --- |
| 84010 | **A wrong answer.** A tag that had been removed came back at every plant. | A tablet was restored, saved a keyed `untag`, was wiped, and got that call again. A wiped store has generation 0, so the repeat, which saw no tag, passed for the first saving. `7f7db13` does the same. | It was open at `2f9a2757`. |
| 82100 | After a lost cause, shifts stayed deferred for minutes. | A plant looked up each run of a tablet's lanes in the archive by itself, which took two thirds of its CPU. That outlasted the sync, and began again with the next. | Fixed |
| 83001, 83034 | A tablet's `verify` took over 40 s for 49,000 receipts. | It loaded a component's lane again for each receipt. | Fixed |
| 83002 | `/health` still said that the disk was full, 4 s after it had room. | By reading: only another stream ended a failed stream's trouble. | That was fixed, but 85016 shows the same. |
| 83032 | A wiped plant still had 205 MB on a budget of 32 MiB, a minute after the last fault. It dropped them later. | Eras had fallen 190 MB behind beside slow buckets, on shared cores. It was not traced further. | Eras now rank with ticks once a store is past its budget. |

## The runs

| build | held | did not |
| --- | --- | --- |
| `b026280d` | 82104 `years`, 82110 `eras-power`, 82112 `budgets`, 83000 `sites`, 83003 `slow-archives`, 83010 `rollback`, 83011 `stolen`, 83012 `small`, 83013 `frayed`, 83014 `brokers`, 83015 `named-keepers`. After fault 1 below: 82051 `counting`, 82111 `years` | 82100 `eras`, which ended unjudged; 83001 `buckets`; 83002 `disks` |
| `5640ce59` | 82100 `eras`, 82110 `eras-power`, 83017 `doubts`, 83018 `webbed-no-loss`, 83020 `no-loss`, 83021 `power-and-loss`. After faults 2 and 3: 83016 `again`, 83019 `clocks` | A second 82110 was started by mistake, and lost its folder. |
| `5640ce59` | 83030 `years` | |
| `8c92fb26` | 83031 `budgets-power`, 83033 `disks`, 83035 `lots`, 83036 `lost-cause`, 83037 `members`, 83038 `mixed`, 83039 `site-power` | 83032 `buckets`, 83034 `slow-archives` |
| `2709560e` | 84000 `years`, 84003 `eras-power`, 84004 `site-loss`, 84005 `shift-change`, 84006 `power-and-loss`, 84007 `budgets`, 84008 `sites`, 84009 `counting`, 84011 `restores`, 84012 `site-power`, 84013 `failing-disks`, 84014 `members`. After faults 4 and 5: 84001 `mixed`, 84002 `lost-cause` | 84010 `everything` |
| `1765e248` | 84015 `webbed`, 84016 `clones`, 84017 `frayed`, 84020 `wide`, 84021 `sectors`, 84022 `slow-disks`, 84023 `long-split` | |

## The last round

It ran at `2f9a2757`, and **was not clean**. It found no loss and no wrong answer. Changes after that commit were not checked from outside.

These 19 held: 85000 `years`, 85001 `mixed`, 85002 `eras-power`, 85003 `lost-cause`, 85004 `site-loss`, 85005 `power-and-loss`, 85006 `eras`, 85007 `shift-change`, 85008 `counting`,
85009 `budgets-power`, 85010 `restores`, 85011 `sites`, 85012 `site-power`, 85015 `members`, 85017 `lots`, 85018 `rollback`, 85020 `stolen`, 85021 `clones` and 85024 `disks`.

| seed | what broke | cause |
| --- | --- | --- |
| 85016 `failing-disks` | `/health` said that the disk was full for 5 s after it had room. | Not traced. A refused shift of a tablet that has left counts for 60 s, which may be it. |
| 85013 `everything` | The fleet was not at rest within 50 s, though no offline tablet's sync moved anything. It was level at 64 s. | Not found |
| 85022 `wide` | `P8 recovers` | Probably the checker, which asks each plant for its frontier only once. The plant was starting again to cut its log, and was ready 2.3 s after the heal. |
| 85023 `webbed` | A release was refused after 8 s. | The checker. A revision did wait behind the release, but its client hung up while the plant was paused, and the narrowed excuse then leaves it out. |

Both of those checks [have since been replaced](checks-that-can-fail.md). 85014 `slow-archives`, 85019 `buckets`, 85025 `budgets`, 85026 `power` and 85027 `frayed` were stopped unjudged, so **no run of `buckets` is clean**.
The other eleven themes were not played in this round.

## The checker's own faults

Each record was judged again, and not played again. Another model reviewed 3 to 6, which loosen a check.

1. It expected a row in the table of findings for each copy of a finding.
2. It let `since` spare a value only if all its copies were older. The laws take the earliest, which their page now says.
3. It knew no cause for the refusal of a `since` at a plant whose clock was set back.
4. A repeat's answer has the first saving's ids for some lanes. When the new ones were destroyed, it took those for half a shift.
5. It demanded that no plant has a pack at the moment of its adoption. But a tablet can hand the pack to a plant that has denied it and been cut off since.
6. The Python verifier got only 120 s, and an export with 13,850 receipts needed more. `replay` took 2.4 s.

## Excuses that were wider than the promise

| excuse | what it let pass | now |
| --- | --- | --- |
| A tablet has let go of history | After its first letting go, a tablet with a changing list could forget any part for good. | It is freed only of what it had shown until then, of parts that were off its list then. Of one set of planted denials, the old check caught 116 and the new one 1,019. |
| A release is refused early, here and in `faults/` | A refusal with no wait at all, or for an order that was ahead of the release or long answered | Each of the three has a planted test in `faults/`, which the old check fails. |
| A hold builds on nothing | Any hold that took a second, even if it waited for its keepers on the busiest part | The wait must come before its tick, and its plant must not have just shown the part. |
| A rejected release puts a part in a lot | Nothing. The laws say so. | The load now also states the field in a rejected order with no release, which must hold nothing. |

The checker now also covers S3, slow and replaced archives, `archive export`, tables and `since`. Each of its 99 checks catches the violation that `planted.py` plants.

## Other checks

**The fault runs.** `lost-site` 83100 and 83105, `sites` 83101 and 83106, and `peak` 83103 held at `5640ce59`. So did `lost-site` 83102, once `stale` no longer expected a release from exactly half of the plants.
`relays` 83104 broke `stale`: its 20 plants lost touch before any fault, on cores so busy that the runner stood still for 5 s. It was not played again.

**260 cases from outside the project** ran at `b026280d`, and 245 passed. Thirteen look for the old log's names, offsets or sizes, and one retires with no majority. Those pass once they are adapted. One is a stated wait.
Of five more on sites, one failed at `5640ce59`: a hub on a slow line doubled the time of releases elsewhere. Keepers now relay such a plant's ticks. This check did not run the case again.
Seven public sample files load with the same options as under `7f7db13`, of eleven that were tried.

**Rules that no earlier check had tried:**

| about | result |
| --- | --- |
| A tablet whose site is killed, frozen or wiped, also after its own restart or restore | It delivered within 10.1 s in all seven tries. |
| Replacing a site, in four shapes of fleet | The procedure worked, and no plant released the lost site's held part. |
| Certificates that are swapped by a link, half renewed or missing; a node of another fleet | Sound |
| Bad components at depth in the pages, `why`, core dumps, a full plant, a damaged note of a journal's end, reads that fail for 3 s, stated ties | Sound |
| 30 files with a second column or a second piece | A row with two heats loaded, and a recall of the second would have missed it. It is now refused. |
| A fleet that has lost every plant's disk, and starts from its archives | Holds, a lot's recall and all parts came back. `retire` needed `--force`, and a tablet's shift then waited for a retired plant, as the manual says. |

## Not checked

A bucket that lies, Parquet, a start in memory, and whether each fix of a known wrong answer has a test that fails without it.

## At 9ee4b424

A model that wrote none of the fixes had 35 minutes, beside a full CI. The load average passed 200 at first, so the runs' deadlines prove little.

| what | ran | failed |
| --- | --- | --- |
| `cases/`, with the upgrades | 343 | One broke as it launched the browser. It passed in CI. |
| The earlier testers' cases | 366 | None |
| The simulator | 5,258 seeds. A batch of 1,250 more timed out. | 9: `budgets` 520000119, four of `leaving`, and one each of `disks`, `beats`, `losses` and no theme |
| `promises/` | 12 themes, of which five timed out | Three: `years` 919300 (P8 recovers), `power-and-loss` 919308 (feed) and `site-loss` 919309 (P7 cost, P9 out-of-touch) |

The second checker gave a verdict on one record, which held. It crashed on the others, at a count with no source.
