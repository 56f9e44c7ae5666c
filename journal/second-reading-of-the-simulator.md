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
| `an_order_waits_for_keepers_that_stall` | **Looser, for a changed promise.** A plain hold now gives up on silent keepers after 1.2 s, where `cb3e7c20` waited until their links closed. Its receipt truly says `copies: 1`, and the test still demands the wait of other orders and of `min_copies`. |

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
