# Founding, and who changes who counts

## The problem

A plant used to guess whether it was its fleet's first, and whether a restored list was still true. The guess rested on a
flag in the enrolment, a stamp in the fleet's folder, that folder's path, a note of the list's age, and a question to tablets.
Each fix added a source, and each source had a history that fooled it. Six marked cases were open, and four of them ended in a
release over a hold.

The majority rules also had three exceptions, so that small fleets recovered unaided. One plant of two could hand over. A doubt ended
with over half of the *other* plants, or with all of them even if they were in doubt too. A model of the rules found a release
over a hold behind the first and the second. The second was then shown on real processes, in five runs of five:
[the case](../cases/members/cut_off_machine_helps_a_wiped_plant_past_its_restored_copy.py).

## The options

| option | outcome |
| --- | --- |
| Mend each case | Rejected. A spare plant with no link has the same bytes as a fleet's only plant, so no further source decides. |
| An operator founds, a lost disk forgets, and only over half change a list, all on the present roster | Chosen. With the strict rules, the model missed no hold in the 240,683 states of the history that broke the old ones. |
| Replace the roster with numbered lists and one round of Paxos for each change | Left for later. It ends no further wrong answer, and was estimated at 900 new lines for 1,600. |

etcd, CockroachDB and TigerBeetle all have an explicit first step, and need an operator once half of the members are lost.

## The price

A fleet of two needs `found --force` after one wipe or restore. So does a fleet of four with one plant dead and one wiped.
In a mixed fleet, a plant of the earlier release keeps the exceptions for its own doubt.

## How force reaches the other plants

The release before this one must read every roster, so no field could be added. A forced list alone is no permission to end a
doubt: a plant that is wiped a year later learns the same list. So the founder raises the disk number of each linked plant, and
names that plant's *start* in it. Only the very process that was linked finds its own start there. An older plant takes the same word
for a restore elsewhere, and catches up.

## Wrong guesses

- **The strict rule for a doubt could be taken as modelled.** It counted a plant's own join as a silent one, so a copied folder could
  never join a fleet of one. A finished join now ends a doubt as force does, since a majority has handed over to that disk.
- **A plant in doubt should never dispute a forced list,** since its disk has no seat. Two tests of the simulator failed: a wiped plant then
  believed a site that had forced the fleet out, and started without its own order. It now disputes unless it was the only plant that
  was forced out.
- **A seat could end with its process.** A rebuilt plant opens its store again when it leaps to an archive, before it is ready, and so forgot
  the list that it had just been given. A note that no backup takes now keeps the seat until the plant has caught up.
- **Dropping an exception only makes plants wait longer.** The rule that hearing *all* plants ends a doubt had hidden a hang. The account of a
  clone in doubt overwrote that of the process which counts, so a wiped plant of three never got its majority. Seed 17 of `eras` showed that.

## Limits

Of five plants, let A start beside B and C while D and E are silent. Either D and E are dead and A has restarted, or A is an image whose
original took a hold with them. The three have the same bytes in both histories, and in the first they must release. A refusal would
make every power cut need an operator. Each test of an image or a snapshot that is marked as a limit names its twin history.
