# A second reading of the simulator's excuses

**Problem.** The simulator had gained excuses that only their authors had read, and an excuse in a checker is a changed test. It also had no stamps and no follower of the feed.
A model that wrote none of the product read the simulator's whole change since `cb3e7c20`, against that release's manual and today's specification.

## Excuses

| excuse | verdict |
| --- | --- |
| No archive copy was destroyed while a plant had another's word of a read-back. | **Too wide, and replaced.** It also spared missing and short copies, which a plant must still find. It asked the product whether the product was relying on a word, and it cut the five minutes to two seconds. Those faults now strike again. The checker notes which plant has read which object from which place, and excuses only a copy that has rotted at its full size since. |
| `is_kept_apart_for` passed a photo that any plant had ever held. | **Narrowed.** Some plant must hold the photo, or have held it until 12 s before the sync, or the photo must be archived. |
| `has_lost_a_founder` covered any lost disk in a fleet's first seconds. | **Narrowed.** It no longer holds once each plant has counted all the others, which is seconds sooner. |
| `was_whole` waits for the founding. | **Right.** `found` needs force beside a wiped plant. It now also holds once each plant has counted all the others. |
| No fault takes a photo's last copy in the archives. | **Right.** Objects had that rule at `cb3e7c20`, and the assumptions say that a lone archive that goes back loses photos. It is a little wide, since it spares a copy while a plant still has the file. |
| A plant with only the root's decrees leaps without securing eras. | **Right.** The product changed too, since each enrolment now brings a decree. The root's folder has every decree. |
| The operator runs `archive accept` at a rebuilt plant's path. | **Right.** It needs an id that rot has really destroyed, and a status that asks for it. The specification says that `accept` holds only for the path given. |
| A tablet may let go of an archived photo that two plants never had. P2 compares readings under one number of the laws. Fleets of two need `found --force` after a wipe. | **Right.** Each follows a stated rule. |

**The shared read-back does weaken a sentence of `cb3e7c20`,** which said that a plant "drops only what it has just read back". Each plant still checks that each copy is there, at its full size, and synced. So the loss of one archive alone loses nothing.
But a copy that rots at its full size within five minutes of one plant's reading is no longer found by the later drops, and one plant's reading is not repeated by forty. Such rot and the other archive's loss together lose the object, as rot after the last drop always did.

## Changed tests

| test | verdict |
| --- | --- |
| `a_search_that_outlasts_its_census_counts_for_the_next` | As strict. The second census is no longer slowed, but the reads now show that it makes no search. |
| `a_fleet_that_has_lost_every_plant_…` awaits the search. | Right. No assertion went, and the refusal after a forced retirement is specified. |
| The seeds of `budgets` run on past 30. | As strict. Each further seed is checked in full, and both tallies are still demanded. |
| `the_feed_gives_the_parts_of_rival_eras_after_a_leap` | Stricter. It leaps as a plant does, and checks that the leap happened. |
| `manuals_schema_step_stops_old_plants.py` | As strict. The page now has two `schema` commands, and the case takes the one with `--force`. |
| `an_order_waits_for_keepers_that_stall` | It was looser, since a plain hold gave up on paused keepers after 1.2 s. The product has since been mended, and the test is as it was released. |
| `a_backlog_of_ticks_is_compressed_only_for_a_long_link` | A little looser. It divides the bytes by the transfers, so a second transfer that is cut short flatters the far link. It still demands compressed messages exactly there. |

## Three seeds of `cb3e7c20`

These were judged from [their traces' account](seven-seeds.md), that release's manual and the code. They were not replayed. None shows a fault of the product, and their checkers are unchanged, so the alarms can come again.

- `leaving` 610000098: a retirement needs over half of all plants that count, and the checker divides by those that stay.
- `sites` 610000298: `note_distances` declares on purpose a mate that is plainly near. No promise forbids that tick.
- `budgets` 7711317: the manual said to revoke a plant that the fleet has forgotten, and the operator only retired it.

## Stamps and followers

[The reference](../crates/sim/README.md#checkers) has both checkers. Neither uses the laws. Every seed has followers, every finalised seed has stamps, and the theme `stamps` has more of both, with lost disks and faulty archives.
A follower that only polls would seldom hold a cursor that the floor has passed. So each turn leaves the follower's earlier state behind as one more follower, and all of them catch up at the end.

## What was found

| fault | fix |
| --- | --- |
| `found` said that a new plant "was wiped, restored, copied or damaged", and asked for force, if that plant fell silent just as it was linked. A link starts in doubt until its plant has spoken. `stamps` 810000490 and plain 810000004 showed it, with the symptom of the untraced `sites` 9400013. | Such a plant is named as one that gave no answer. |
| `retire --force` waited 10 s for its search, while a restart for a leap gives requests 5 s. | It is answered once the list is saved and the leap is asked for. |
| A plant that was finalised while it had a follower refused that follower's sound cursor after a power cut and a drop. This was found by reading. | The plant notes its life again once it is finalised. |
| The simulator's operator named only the new archive that had been dead at the start, and left the other with no id. | Plants must name new archives by themselves. |

One wrong guess: a plant that an image has put back, and that cannot write its note of lives at the start, seemed bound to accept a lost cursor later. A test fails each of the start's writes in turn, and the cursor is refused every time.

## Planted faults

Each fault was put behind an environment variable, so one build served them all.

| fault | caught by | at seed |
| --- | --- | --- |
| `taking-a-stale-stamp` | `stamps` | 1 |
| `sparing-a-registrars-people`, `archiving-stamps-unlisted` | `stamps` | 0 |
| `skipping-an-era-in-the-feed` | `feed` | 21 |
| `forgetting-the-feeds-lives` | `feed` | 105 |
| `dropping-on-a-rotten-copy`, with the new excuse | `eras` | 46 |
| `trusting-any-old-cursor` | `feed` | 3 |
| `dropping-on-a-word-alone` | A scripted test only. Seeds missed it in 280 s of a starved machine. | |

A trusted old cursor misleads only if the plant has lost what the cursor showed, and seeds seldom have that beneath a floor. So seeds missed that fault until the checker also demanded the refusal of another disk's cursor.
That demand holds only beneath the floor. Its first form failed in plain seed 67, in a plant with no floor, which checks a cursor by its log's digest. The other four new patches name scripted tests, each of which failed with its fault.
The test of `found` passed with its fault three times before it failed. A plant's hello and its list come within 2 ms of each other, unless the line is slow.

## Sweeps

Seeds ran in the `dev` profile, at 1.4 to 8 s each.

| seeds | failures |
| --- | --- |
| 780 of `stamps` | `stamps` 810000490 as above, and 810000182, which was the operator's fault |
| 2,295 from 810000000, plain and of every earlier theme, on two builds | Plain 810000004 as above. `eras` 810000023 took over 100 s, and passed when it was given longer. |

The last sweeps were of builds with this round's work on photos, lanes and shared orders:

| seeds | failures |
| --- | --- |
| 458 from 830000000 and 850000000, plain and of `photos` and `sick` | None |
| 1,221 from 840000000, plain and of thirteen themes | The two below. `beats` 840000014 took over 100 s and was not judged. |

Neither is a loss or a wrong answer. Both were [traced and fixed later](the-last-seeds.md#three-old-seeds), and this is what was known at first:

- `photos` 840000033: a plant whose disk had been sound for 21 s, and which was level, still said that it could not save other nodes' history, and refused a feed. Such a lack lapses only a minute after its last try, unless that chain or stream is saved. Which download it was is not traced.
- `photos` 840000110: a carrier kept a shift that every plant had. The plants awaited the shift's photos, whose last copies had been wiped, and so never called the shift safe.

`eras` 8200090, which once failed `prompt`, is still not traced. No seed of these sweeps failed `prompt`.
