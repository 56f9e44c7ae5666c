# A tablet's disk budget

## The problem

A tablet kept every lane that it had ever followed, which came to about 1 GB after 1,000 shifts. A plant's floor does not help. A tablet has no archive to read from,
and what it must keep is not the end of its log, but some lanes that run through all of it.

## How room is freed

Only the last option was built. The others fell on paper.

| option | why not |
| --- | --- |
| Remove the packs that no kept lane needs, and keep all positions | A pack has hundreds of lanes. One part that is always followed would keep a pack of every shift. |
| Copy to a new store, and start again on it, as a plant's leap does | A start closes the API's port, so a patch could be refused for the budget. |
| Begin a new chain, as a wiped tablet does | Each tablet would add a fork at every plant a few times a year. |
| **Write a successor beside the log, and change to it while running** | Chosen. The tablet's own runs in kept lanes become runs with proofs, and its chain begins at a *stump*. |

Calls wait only while the successor takes in what came meanwhile, and for the change itself. Lanes that were needed again in that time are copied then. Giving up instead could starve a busy tablet.
What peers remember of a work list is the danger: a part that leaves, is dropped and comes back would look unchanged to them. So the tablet waits for its syncs to end, closes its standing links,
and keeps only the tokens of its present list.

## What may go

The marks that a tablet had said "two plants", and only of its own chain. Fetched runs may be last copies too. So the tablet names seals and photos, and its plant asks another site.
Two plants whose distance is unknown count as one site elsewhere. Here that would be a guess, so all such plants must answer.

**My first version never let go on a busy tablet.** A later seal stood for an earlier one that was still unassured, so each question named a seal that had had no time to spread. The simulator's
demand that a tablet does let go caught it in 6 of 120 seeds. A second fault counted enrolments as room to be freed, and made 270,000 new logs in those seeds.

## What is remembered

| what | chosen | other options |
| --- | --- | --- |
| The parts that went | Their exact names, in compressed pages | With no names, each new part outside the list would have to be withheld. A filter takes 10 bits a name, and withholds some new parts. |
| A call's key | Its memo. That of a call of up to four patches has their ids and verdicts too. | An id takes 32 bytes and its patch about 3, so keeping all ids would free nothing. The latest 1/32 of the budget never goes, so a prompt retry always gets its ids. |
| A loaded file | Its memos, and for each part how many loaded patches each characteristic had. Parts of one kind share that record. | At first it kept only whether the part had loaded rows. That refused each new undated file for the part, and a log that had only grown. |
| The stump | In the manifest, with a copy in a file of its own | With the manifest alone, losing that began a new chain, which plants reported as a fork. |
| The seals of the stump | Only its tips. An older pack that comes back is carried like another tablet's. | Four bytes a seal is 115 KB a shift at a tablet that seals each second. |

At first a part was shown again as soon as a node with the whole history had served it. A plant that had been cut off then served it without the tablet's own flag, and it read `in-work`. So each name has
4 bytes of each old head's id, and the part is shown once its lane has those. If the plants have lost such a run for good, this tablet never shows the part again.

| another proof that a part is whole | why not |
| --- | --- |
| Its number of entries | A plant that lacks an old entry may have a new one. |
| The last seal of each writer that went | It is bounded, but each returning part would need a question about 6,000 seals. |

A whole-history tablet lets go of nothing, since its frontier is its chains. For the same reason a tablet with a stump cannot become one.

A carrier lets go of a shift once its plant has heard that another site has it. Until some plant is known to stand apart, every plant of unknown distance must have it.

## What it costs

`benchmark/tablet_age.py` ran 1,000 shifts once for each budget, with a release build. The machine had a load average of about 150 on 32 cores, so the times say little beyond their trend.
This workload logs 0.3 MiB a shift. Each cell has the median and then the most, but the disk has the least and the most.

| budget | shifts | disk, MiB | memory, MiB | sync, ms | one patch while room is freed, ms |
| --- | --- | --- | --- | --- | --- |
| 256 MiB | 1 to 100 | 2, 32 | 61, 74 | 168, 1,026 | |
| | 901 to 1,000 | 46, 76 | 44, 72 | 174, 879 | |
| | the worst tenth | 98, 142 | 64, 80 | 215, 1,409 | 14, 1,219 |
| 64 MiB | 1 to 100 | 2, 32 | 43, 72 | 198, 912 | |
| | 901 to 1,000 | 6, 36 | 66, 83 | 136, 296 | 12, 212 |
| | the worst tenth | 9, 38 | 66, 83 | 235, 912 | 16, 919 |

Memory was read just after each call of 50,000 patches. The slowest call was not compared with one while nothing is freed, so the load's share in it is not known.

A call could then also wait for a merge or a checkpoint on a thread with a niceness of 17. The change now waits for those before it holds up any call, and none of a tablet's threads is nice:
it has no ticks to protect, and on a full machine its reads had stalled for a minute. Neither the pause nor that stall was measured again.

What still grows is worked out here, and not measured. A key takes about 130 bytes and a file about 600, and each new log copies them. In 40 years of three shifts a day that is 6 MB with one keyed call a shift,
570 MB with a hundred, and 260 MB with ten files. At 400 new parts a shift, their heads take about 100 MB. Consecutive serial numbers add under a byte each, and random names of 128 bits about 300 MB.
