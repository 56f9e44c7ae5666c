# Keepers: who must have a tick, and who may say so

**Problem.** An order must be on two plants before it is answered, and a plant that comes back with an old or empty disk
must find every such order before it answers again. One dead neighbour should neither slow orders nor stop a restart.
[spec/protocol.md](../spec/protocol.md#keepers) has the rule that came of it.

## Why it is safe

A tick counts when a quorum of the list has it. A start goes on only when fewer than a quorum are *missing*, so some keeper
that had the tick is heard. A keeper is missing unless it vouches, and it vouches only if its present disk has held all of the
plant's ticks, so that keeper still has it. If the list that the start believes is old, a quorum of it had the next declaration
before anything counted under that one, and the same argument finds it. If the start knows no list, the fleet stands in for
one: a majority had the first declaration, and any half of the established plants includes one of them. A plant becomes
established only by hearing such a half, so one that joins or is wiped later has it too. Where too few can vouch, the start
hears every plant, and there is nobody left to ask.

## How many must answer

With K keepers and W of them answering each tick, a start must hear K - W + 1. `experiments/keeper-quorums/run` builds each
rule and runs it in virtual time, here at 3bc2d5e with the script of 810b979. Round trips are 2 to 30 ms within a site and 12 to 210 ms
between sites, and one job in 20 stalls for up to 100 ms. Each row has five fleets, 40 orders a plant, and 100 starts of a plant
that lost power together with one other, drawn at random, and 100 with two. The run is deterministic.

| sites | W of K | receipt p50, p90, p99 in ms | starts beside one dead plant | beside two |
| --- | --- | --- | --- | --- |
| 4 of 5 plants | 1 of 1 | 15, 80, 144 | 92 | 90 |
| | 1 of 2 | 15, 67, 118 | 88 | 79 |
| | 1 of 3 | 14, 62, 115 | 79 | 72 |
| | 2 of 3 | 19, 67, 119 | 100 | 100 |
| | **2 of 4** | 18, 67, 121 | 100 | 99 |
| 4 of 2 plants | 1 of 1 | 24, 85, 135 | 87 | 71 |
| | 1 of 2 | 23, 82, 146 | 67 | 48 |
| | 1 of 3 | 20, 72, 130 | 56 | 24 |
| | 2 of 3 | 41, 118, 186 | 100 | 88 |
| | **2 of 4** | 40, 107, 187 | 100 | 78 |

One answer saves about 4 ms where a plant has two near neighbours, as in the reference fleet, and half the time where it has
only one. It cannot be made live: if a receipt waits for one plant, that plant may have the only other copy, so its death must
block a start. Two answers were chosen.

The fourth keeper is for a plant that loses two at once. With three, no quorum was left to hand over to a new list, and it said
`copies: 1` for good. The price is the last column, and one more short answer a tick. A plant that loses three at once is still
stuck, and must be: those three could start it from an old disk.

My first table showed 1 of 3 starting 90 times in 100 among eight plants, where chance allows 57. The variant was wrong: its
lists grew a fourth keeper and a second answer at the first replacement.

## What cannot be had

Each case is two histories that look the same to the starting plant P and to all that it can reach. In one it may start, and in
the other it must not.

| P's situation | harmless | wrong | so |
| --- | --- | --- | --- |
| Two plants, and B is silent | P restarted | P was rolled back, and B has later orders | P waits |
| Three plants. P's disk names A and B, A has seen nothing later, and B is silent | B died with P, or after it | A was cut off, P and B went on with `copies: 2`, B died, and P was rolled back | P waits, or else two plants of three could never say `copies: 2` |
| Three plants. P's disk names only B, since A was away. A is back, and B is silent | B died with P | P and B went on, B died, and P was rolled back | The same |
| Three plants. P is empty, A knows no list of P's, and B is silent | P is new | P met only B, answered with `copies: 2`, and was wiped | P starts, and a first list needs both others |
| Four plants start cold, and one is silent | It is dead | It is P's only keeper in a list that had shrunk | No list shrinks below three. So two plants left of four say `copies: 1`. |
| The same | It is dead | P and its keeper were both rolled back by snapshots, and the silent one has the tick | P [waits](bugs/keeper-rolled-back.md). |
| Any fleet. Keeper A has been wiped, and keeper B is silent | P restarted | P, A and B went on by themselves, and then P was rolled back | P waits |
| P and Q are empty, and name only each other | A new fleet | Both were wiped, and the rest is cut off | They start |

Ways round the second and third rows, none built:

- **A lease.** P promises A not to count B alone for a second or two after it last heard A. A restart within that time could
  then trust A. But every receipt would stall that long whenever A was paused, and a slower restart would still wait.
- **Telling a restart from a restore** by the folder's inode and the machine's boot id. A file system that is rolled back keeps both.
- **Telling death from a cut** by a refused connection. A firewall or a proxy refuses in the same way.

The wiped keeper is the row that fault runs meet most: 4 of 18 runs of seed 3201, which kills plants for 14 s between wipes. Three more ways round it were weighed:

- **Start if P's own disk is established.** Only a snapshot of P could then give a wrong answer, with a split, a wipe and a death besides. But any rollback of a plant's own disk is
  promised to be safe, and waiting is the lesser harm.
- **Let A vouch once it has caught up with B.** That is sound, but helps only if B outlived A's wipe. In the three runs that I read, B had been up for about half a second since then.
- **Three answers of four.** It would put a third round trip into every receipt, and four plants could not go on beside a dead one.

## Wrong guesses, in order

**Fall back to one answer after a short wait.** That is W = 1 without saying so, and the start then misses the tick. A plant that
cannot get two answers has to declare a smaller list.

**Let three plants always start with one neighbour.** I knew of the second row above and thought it rare. The fault runner, which
was written without the source, hit it with one lost disk on the first full run of its fixed seed. Since then a new list counts only
once a quorum of the old one has it.

**Declare no keepers until the first order**, so that an idle fleet's history stays still. But then a plant that finds no list cannot
tell "never declared" from "declared where I cannot see", and simulator seeds 9598 and 15499 started without an order. A first list
needs a majority, so it is now made at first contact, while the fleet is most likely whole.

**Trust any keeper that is heard.** A wiped keeper is ready before it has back what it kept. In 100,000 seeds, 1,333 starts were
excused since some keeper had lost the order too, and the fault runs showed it twice (findings 4 and 8). Making a wiped plant hear
everyone before it counts would let two new plants and a dead one block each other. A note for each pair of plants does not.

**Trust any established plant to know the fleet.** In seeds 5750 and 6454, wiped plants that named only each other became
established, and then told a third that it had never declared, while its own `--peer` for the holder was silent. A scripted test then
found the converse: an empty plant took its empty peer's word that there was nobody else, while that peer was still dialling.

That fix had a hole. An empty plant learns who is at an address from the handshake, but passes it on only after the hello. In between it said that it had
named all its peers. A scripted test of something else met that moment.

**Keep the handover in memory.** A plant that restarted between declaring a list and the old quorum's answer forgot the old list. No
seed showed it. A declaration now repeats the lists that it follows, and one more tick drops them.

## What is left

A keeper that is put back from a copied folder used to vouch as if nothing had happened. Times of birth now give away a new folder, and files that `rsync -a` has replaced.
A file's change time would catch more, but `chown` moves it too. A snapshot still passes.

A start believes the declaration with the highest seal. After a restore that can be on an abandoned branch. A plant that sees such a
branch repeats its own declaration until it has passed it, but a second lost disk before then can send the start to the wrong keepers.
No seed has shown this.

## Runs

[simulator.md](simulator.md#runs) has the seeded runs. These are the [fault runs](fault-runs.md) that had shown findings 2, 4 and 8,
and their neighbours, on a machine at loads of 40 to 80. *Cold* is `--faults neighbour,blackout,kill --gap-s 3`, and *harsh* is as there.

| seeds | options | held at eac24f3 | held at 26d33d1 | what broke |
| --- | --- | --- | --- | --- |
| 3201 (finding 8), 3202 | 6 plants | 2 of 3 | 2 of 4 | `progress` in 3201, once at each commit. Two paused plants of one 3202 were ended by a SIGHUP from outside. |
| 301 (finding 4), 302 | harsh | 4 of 4 | 3 of 4 | `progress` in 301 |
| from 3400; from 3300 | harsh, 6 plants; 3 plants | 4 of 4 | 4 of 4 | |
| from 2100 (finding 2) | cold, 3 plants | 8 of 8 | 9 of 12 | `restart` in 2100 twice, and in 2110 |
| from 2200 | cold, 4 plants | 4 of 4 | 4 of 4 | |

`catch-up` held in all 51. Each `progress` was a tablet whose suffix stayed deferred. In the first, its cause was on no disk; I did not
look into the other two. The `restart`s that I read, one of 2100 and that of 2110, are the second and third rows of what cannot be had, so
finding 2 stands for three plants.

## In a fleet of 80

A profile of 80 idle plants had about a tenth of their time in choosing keepers: every message woke the core, which sorted all plants to
see whether it had the best. Messages grow with the fleet too, so that cost grew with its square. An idle core now looks at most every 20 ms.
Ties in distance went to the lowest ids, so a whole site chose the same four and would replace one all at once. Each plant now takes
those after its own id. With both changes the median plant took 0.90 and 0.92 s in 15 s, against 0.98 and 1.04, on a loaded machine.

## Founding, told apart from a loss

An independent check wiped a fleet's first plant, which has no `--peer`. It knew of nobody, so it had "heard everyone", and released a part that it had put on
hold. The last row of what cannot be had was therefore wrong: the two histories look the same only if nothing outside the store remembers the first start.

| option | why, or why not |
| --- | --- |
| The first start leaves a file, and an empty store beside that file is lost | It needs no upgrade step. But a folder that is rebuilt from its key and enrolment would found a fleet, so it fails towards the wrong answer. |
| **Enrolment leaves a file, and the first start uses it up** | Chosen. A folder that 0.1.0 enrolled and never started has no such file, and needs a peer or `--start-alone`. |
| Every store that is not established waits for one that is | Safest, but a fleet of one could not be restored from its backup, or moved to a new disk, without a flag. |

The loss must be written down before anything is fetched. Otherwise two wiped plants fill each other's logs, restart, and no longer look empty.

Our own fault runner wiped a plant by copying its enrolled folder again, file included, and people who set machines up from an image will do the same. So the file names
the folder that it was left in. A copy cannot be refused, since folders are also enrolled in one place and copied to their machines. It waits 3.5 s to be dialled
instead, as a restored backup does. That finds the fleet unless there is a split as well.

In the simulator, 159 of 5,000 seeds lose every plant's disk, and now need an operator to start one plant alone.

## Slow keepers

An answer used to give up after 2 s, or as soon as its keepers had been silent for 1.5 s. In a fleet of 200, overload alone gave 16% of receipts one copy.
Now only a dead link or a keeper's own word that it cannot write ends the wait. Silence cannot, since a slow plant is silent too. The price is that a
plant which is cut off from its keepers holds its answers until the links are given up: in a run of 8 plants with a site of two split off, the slowest receipts took 5.6 s.
The orders themselves are committed and sent on at once. A site of five has its keepers at home and pays nothing.

Replacing late keepers turned out to be a danger of its own once answers waited. A new list needs the old quorum *and* the new one, so if all plants are slow, each
replacement starts the wait again. A list is now changed for lateness only when the last change has taken effect, and the pause between such changes doubles up to 16 s.

One scripted test showed a plant answering with one copy just after it became ready. Its peers had closed their links on purpose, to hear it again, and dialled back
100 ms later. A plant now stays in reach for half a second after its link ends.

Every answer of a keeper used to sort all plants, and each absent keeper was looked for among all links. Both now use a survey that is taken every 40 ms.

## Two faults that seeds found late

A plant that says it cannot write is passed over until it says that it has a tick, so it is asked about the latest one. A plant that had made no tick since its start
had none to ask about, and its first order said `copies: 1` long after the other disk had healed (seeds 4003420, 4069489 and 4187661). Until its first tick, an idle plant now forgets such refusals.

With many suffixes that no other plant has, a plant merges its records of one chain. Merging took the old record out, and in the middle of a longer suffix the new one was
put in only if there were still many. So the earlier suffix was forgotten, and a tick that built on it said `copies: 2` (seed 4179010). A merged record is now always kept.

## A first list of one name

A plant used to name only plants that vouched for it, and it declared as soon as one did. So nearly every first list had one name for a moment. If that keeper died just
then, nothing could replace the list, since an old disk would believe it and ask only that keeper. Fault run 24121 said `copies: 1` for 20 s in this way. The scripted
test kills a plant at 15 moments of a founding, and failed at the second.

| option | why, or why not |
| --- | --- |
| Let a majority of the fleet replace a short list too | An old disk and its one keeper may both know only of each other. They would start without orders that were answered with three copies. That trades a right answer for copies. |
| Declare nothing until three plants vouch | One dead plant of four would then stop every first list. |
| Count ticks under the short list and a long one at once | It is sound if a start satisfies both. But it adds a third kind of list, and helps only while a new plant catches up. |
| **Fill the list with plants that do not vouch yet** | Chosen. A start already treats such a keeper as missing, so the proof is unchanged. |

A first list is filled at once, because it waits for a majority anyway. A short list that is in force is filled only when two of the three could answer. Otherwise two plants that
join a fleet of two would cost it its second copy for as long as they took to catch up.

## A clone that cannot write

A refusal was noted under the plant's id, so a clone with a full disk also ruled out its healthy twin (seed 4112008). It is now noted under the start that sent it, and each
plant is represented by its best start.

One wrong guess on the way: I thought that a busy link, which is seldom pinged, could leave a keeper marked as catching up for 10 s. A test of that passed with no fix,
because the message that gives a plant's place in the tree also says that it is ready.

## A keeper with no name

A wiped plant got its own ticks back from a tablet, and with them a list of one keeper that had left the fleet. It had no roster and none of that keeper's history, so it could name the keeper
only by its id. `retire` knew neither the name nor the id, and refused the very remedy that the status gave (seed 6104212). It now also looks in the lists of keepers.

## A keeper that rests

A node whose disk fails rests for as long as the trouble has lasted, up to 30 s, before it fetches a chain again. So a keeper could go on counting as unable to write for 30 s after its disk had healed.
In seed 8019274 an order said `copies: 1` after 16 s of that. A chain that its writer asks a plant to keep, or that a later tick of that writer waits for, now rests for at most 4 s. Shortening every rest would have made a full disk
download each shift far more often, and no answer waits for those.

## An established plant that knows too little

In seed 9100025 the second plant of a fleet died 2 ms after it became ready, before it had heard of the third and fourth. Those two were a majority for the founder's first list. The founder was then wiped, and the second plant
came back and reached it first. Together they looked like a whole fleet of two, so the founder started 135 ms later, while the others were dialling it. With `--keeper`, the same needs no luck in timing.

Behind a split no start can tell this from a real fleet of two. Making every earlier plant confirm a first list would close it, but one dead plant would then cost a new fleet its copies. So a wiped plant that finds
none of its own lists now waits 3.5 s to be dialled, as a restored one does. Seed 10090702, at 3a8bbeb, which lacks that wait, was of the same kind: the plant
that answered first had been put back to when it was alone, and the keeper was dialling. It was traced, but not replayed with the fix.

Seed 9032518 was the stated limit of snapshots: a wiped plant heard only one whose image was from before the first list. The checker excused that only if the start had found some list.

## Keepers that are all gone

A revoked or retired keeper counted as having every new list, and a start did not wait for it. When such keepers were a whole quorum, nobody was left to lead an old disk to the next list. In seed 10076929 a restored plant
whose only keeper had left was ready at once, without an order that had two copies. [The present rule](bugs/retired-keeper-counts-twice.md) counts no such keeper.

## Three keepers lost at once

Such a plant says `copies: 1` until one is back or all three are retired. No rule removes that in a fleet of five. An old disk that hears those three must start, since one dead plant stops no start, and none of them has a later order.
In a fleet of eight or more, a majority of the fleet could take a new list in their place, if every start also had to hear half of the fleet. Then a site that is cut off could not restart, and would take no holds. A true `copies: 1` is the lesser harm, so this was not built.
