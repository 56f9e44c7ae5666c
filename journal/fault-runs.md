# Checking real processes from outside

The simulator shares the product's code and its authors' assumptions. This check shares neither: it was written from
the documents, with the binary as a black box. It has since been [folded into `promises/`](one-recorded-check.md).

## Decisions

**Record first, judge later.** The runner judges nothing, so a corrected checker can judge old records again. That paid
at once: see the first wrong guess. It also lets hosts that share no channel each keep their own record.

**Excuse a loss by proofs of copies, not by counting faults.** "Some disk was destroyed" would excuse nearly everything
in a run with twenty wipes. So each answer is taken as proof that one data folder had some entries at some time, and a
loss is excused only if every such folder was destroyed later. A follower of each plant's changes feed gives such
proofs ten times a second.

**Ask the kernel who dialled.** A plant advertises one address and speaks TLS, so a proxy cannot tell its peers apart.
`sock_diag` names the dialling socket, which allows cuts between any two groups, one way too.

**Name lines by hash.** Every plant returns the same trails, so each line is written once a host. A 25 s run without
faults still left 75 MB.

## Wrong guesses

- The first checker took a basis to mean the entries that trails showed under it. When a head was later destroyed, no
  trail had it, and a sound reading seemed to have lost its past. That made false alarms in five of the first eleven
  seeds. Such a reading is now held only to its count of entries.
- The check on adoptions first took what plants showed *after* an adoption as proof of a surviving pack. Its planted
  record caught that.
- The runner was first written with no operator. But the documents say that a lost cause needs `twinlaw adopt`, and
  doing just what they say is how the worst fault below was found.
- Three orders timed out in one run. The whole machine had stood still for 75 s. The runner now records its own stalls.

## Can it fail?

Besides the planted records, two wrong products were made by wrapping the binary, and each ran two seeds.

| wrapper | result |
| --- | --- |
| Plants get `--start-alone` | One seed broke `catch-up`, 175 times, and nothing else. The other held. |
| A plant's log loses its last 3,000 bytes at each start | Both broke `saved`, `durable`, `synced` and `whole`. |

## What it found

| | fault | seeds | at commit 98b65f5 |
| --- | --- | --- | --- |
| 1 | One flipped bit in `store/work-list` or `store/notes` keeps a node from starting. | 4, 11, 16, 101, 102 | Still so for `work-list`. `notes` was not tried again. |
| 2 | A plant's keepers shrink to one. If that one dies, the plant cannot restart, though another plant is in reach. | 16, 102 | Not seen again; not known to be fixed |
| 3 | A tablet built on one side of a two-part order whose plant was then restored. `adopt` wanted the other lane, which nobody had, and all nine tablets stayed deferred. | 214, 301, 304, 309, 311, 404, 408 | Fixed in 12f500d. Seeds 214 and 309 then held. |
| 4 | A restored plant answered without an order that had three copies. One keeper had been wiped, and the other was cut off. | 301 | Not seen again; not known to be fixed |
| 5 | When a cause is destroyed on every disk, a suffix that a plant saved stays deferred for good. | 305, 311 | Last seen at 12f500d; not known to be fixed |
| 6 | A restored plant believed its backup's two keepers, heard from one, and answered without an order that only the other had. Only one disk was lost. | the one in CI | Held twice since; not known to be fixed |

Seeds 2xx and 4xx ran with `--without flip`, to look past fault 1. Seeds 3xx ran with
`--faults wipe,restore,silent,reset,one-way --gap-s 0.6`.

| commit | seeds | held |
| --- | --- | --- |
| b74ef9f | 23 from 200 | 22 |
| b74ef9f | 12 from 300 | 6; one of the rest was the stall |
| 86ba2fc | 12 from 400 | 10 |
| 12f500d | 9 from 500 | 9 |
| 12f500d | 214, and 3 from 309 | 3 |
| 98b65f5 | 8 from 600 | 8, with 124,902 calls |

The machine's 32 cores were shared, at load averages from 50 to over 400. A seed does not fix timing, so a seed that
holds once says little about a fault that it showed before.

## A second pass

The keepers' rule was changed for faults 2 and 6 (d3fc5a6), and small files were stored twice over for fault 1. The same
runner and checker then ran again, unchanged. *Harsh* is the mix of seeds 3xx above.

| commit | seeds | options | runs | held |
| --- | --- | --- | --- | --- |
| d3fc5a6 | 4, 11, 16, 101, 102, and CI's three times | as before | 8 | 8 |
| d3fc5a6 | 301, 305, 311 | harsh | 3 | 1 |
| d3fc5a6 | from 1000; 1100; 1200 | default; with 3 plants; with 6 | 12; 12; 10 | 11; 12; 10 |
| d3fc5a6 | from 1300; 1400 | harsh with 3 plants; with 6 | 12; 10 | 9; 10 |
| a59ec7c | 1000 three times; from 2000 | default | 3; 6 | 1; 6 |
| a59ec7c | from 2100; 2200 | `--faults neighbour,blackout,kill --gap-s 3` with 3 plants; with 6 | 9; 8 | 8; 8 |
| a59ec7c | from 2300 | `--plants 5 --order-rate 120 --faults blackout,restore,kill,one-way --gap-s 0.6` | 8 | 8 |
| a59ec7c | from 2400 | harsh with 6 plants | 7 | 7 |
| 57676ed | from 3000 and 3500; 3100; 3200 | default; with 3 plants; with 6 | 13; 8; 7 | 12; 8; 6 |
| 57676ed | from 3300; 3400 | harsh with 3 plants; with 6 | 7; 8 | 6; 8 |

That is 151 runs with 2,254,045 calls. Twelve broke one check each, and the other 18 checks held in every run.

| | check | fault | seeds | state |
| --- | --- | --- | --- | --- |
| 2 | `restart` | Three plants, and no disk lost. One plant had dropped a dead keeper, and then its other keeper died. The first came back, and both live plants waited for the third. | 2100 | See below |
| 5 | `progress` | A saved suffix of up to 3,009 patches stays deferred for good. Each time its cause was in no trail, and both a plant and the tablet or its clone had lost a disk. | 305, 311, 1000 twice, 1300, 1302, 1310, 3303 | Fixed in 0bcc37d, but for a suffix whose hand-over broke off: [lost-causes.md](lost-causes.md) |
| 7 | `catch-up` | A plant whose keepers were all dead answered a retry from another plant's tick, with two copies. It was restored while that plant was down, and answered without the order. | 1000 | Fixed in a59ec7c. Not seen since, in that seed or in seeds 23xx, which were aimed at it. |
| 8 | `catch-up` | A wiped plant could reach only one of five others, which had just been wiped too. It was ready in 120 ms, and answered without orders that had three copies. | 3201 | See below |
| 9 | `progress` | After adoption, no plant listed anything as deferred and nothing was lost. But a wiped tablet's every sync was still answered as deferred, for a missing pack of its own chain. The runner does not enrol it again, as the manual says to. | 3006 | Fixed in 0bcc37d. The tablet carried its own earlier packs, and was asked at each sync for the one before them. |

Faults 1 and 6 did not come again. The rule for starting was later changed for 2, 4 and 8: [keepers.md](keepers.md) has
what came of that. [lost-causes.md](lost-causes.md) has the runs since the fix of 5 and 9, and what they still break.

## Separate machines, with power loss

At `a59ec7c`, five one-core virtual machines each ran a plant and three tablets for 90 s, from `runner keys --seed 7 --seconds 90
--plants 1 --tablets 3 --order-rate 100`. Power loss dropped their unsynced writes. Four machines lost power one at a time, one
of them during a split of two against three and one with its plant then wiped. One was paused for 6 s, and once all five lost power
together.

The record has 72,593 calls. Nineteen checks held, and no entry was lost. `forks` and `restart` had no case. It was one run.

## A third pass

The promises were listed again from the README and the manual, and set beside the checks. Five had none: replays of exports,
deep reads, listings, photos and `expect`. The runner gained those clients, and `--busy-parts`.

The checker had also gone slack when plants began to adopt by themselves, which they do in most harsh runs. One adoption
switched off the demand for forks in the whole run. Whatever was written after it had no proof of a pack *before* it, so
`whole` excused it, and `unaided` took it as a reason to adopt. Now only what lost its packs is excused, and each of the three
has a planted record for that. The first 32 runs at 0f0855c, and those at 26d33d1, were judged by the older checker.

| mix | options |
| --- | --- |
| busy | `--plants 5 --busy-parts 3 --faults all --gap-s 0.5` |
| three | `--plants 3 --tablets 9 --order-rate 40 --big-shift 3000 --faults wipe,restore,reset,one-way,kill --gap-s 0.35` |
| large | `--plants 7 --big-shift 50000`, harsh |
| cold | `--plants 4 --tablets 4 --seconds 45 --order-rate 20 --busy-parts 5 --faults neighbour,blackout,kill --gap-s 5` |

| commit | seeds | options | runs | held | findings |
| --- | --- | --- | --- | --- | --- |
| 0f0855c | from 9000, 9100, ... 9500 | 3 to 7 plants, 3 to 24 shared parts, faults as close as 0.25 s | 80 | 80 | |
| 0f0855c | 3201; 301 | 6 plants; harsh. Of each, 15 on two cores | 21; 21 | 19; 21 | 10 |
| 26d33d1 | 3201; 301 | the same, on any core | 15; 15 | 12; 13 | 10 once, 11 four times |
| aa907bc | from 9600; 9700; 9800 | three; cold; busy | 33; 14; 20 | 32; 13; 14 | 12 five times, 13 three times |
| 9008610 | from 10000; 10100; 10200; 10300 | default; busy; large; three | 12; 12; 8; 8 | 9; 9; 6; 8 | 12 eight times. One of those, 10004, also had a start of 36 s, perhaps 13. |
| aefc01b | 9614, 9709, 9802, 9807, 9812, 9816 and 10004, three times each | as before | 21 | 21 | |
| aefc01b | from 11000; 11100; 11200; 11300 | default; busy; large; three | 12; 12; 8; 10 | 12; 12; 8; 10 | |
| 531ca62 | from 12000; CI's two | busy; as in CI | 8; 2 | 8; 2 | |

The 63 runs at aefc01b had 1,254,856 calls and 5,329 replays. Finding 13 had come in 3 runs of 67, so they are only fair evidence
that it is gone.

| | check | fault | state |
| --- | --- | --- | --- |
| 10 | `restart` | Of a plant's three keepers, one was dead and one had been wiped, and had not met it ready since. It waited until the dead one came back. | A stated limit |
| 11 | `progress` | A suffix's cause was on no disk: each node that had shown it had lost its own, and no tablet's last folder had it. Three times the suffix was a tablet's. Once it was a wiped plant's own kept tick, and that plant never became ready. | [Mended](lost-causes.md#a-cause-on-no-disk). The runs of these two seeds that [keepers.md](keepers.md#runs) left unexplained were most likely this, but their records are gone. |
| 12 | `replayed` | A work-list tablet's export had one run twice, and was refused. It needed no lost disk. On the same folder, the build of 0f0855c made a sound one. | Fixed in 761505b |
| 13 | `progress`, `restart` | Catching up stalled with nothing missing: a whole-history tablet for the rest of its run (9816), a wiped plant for 60 s (9812), and three plants that held every cause and adopted none (9614). A retry took only a writer's first eight waiting suffixes, and those of a fork's other branch starved the rest. | Fixed in aefc01b |
| 14 | `progress` | Later, at b282ac2, in seed 3209 with 6 plants: a plant never started again. A small file has two copies, and a read did not mend the damaged one, so a second flipped bit finished its notes. | Fixed by 4535e33 |
| 15 | `identical` | At 0bb4674, in 9608 and 9609: after two plants had adopted, a plant could not prove a lane's news, and left it out until it next moved. The tablet's sync still succeeded. A first contact between copies of the same folders brought it. | 1ce4c8f tries again from the lane's start. The folders later showed why: a run's own pack came between two adoptions, so the news was out of causal order. b40c140 has a test that fails without it. |

My guess at 13 was a cycle between suffixes that are admitted only whole. It was wrong: restarted from a copy of its folder,
the tablet caught up at once.

### The run in CI

It had three plants, and held 10 times of 10 at loads of 20 to 45. But its seed restored a plant that was cut off, and then wiped
a tablet between blackouts, so other timing could meet finding 11. We replaced it with two runs of four plants, in each of which only one
node loses its disk. They held 6 times of 6 at 0f0855c, and 14 of 14 at 4bdd80d, at loads from 12 to over 400.

Another model then compared the two, and found the new runs narrower: no fleet of three, no two lost disks, and no restore across a
split, which is how the old run had found a bug. So CI runs all three. If the first meets finding 11, the product is what needs mending.

## Adoptions, lane by lane

After the first adoption anywhere, no reading proved a pack, so a piece of any shift from a lost disk was excused in every lane. The record could not say what was adopted.
The status now names the parts, and the runner notes those that it adopts. A piece is excused only in such a lane, and an operator only for a lane that lost something.

Stranded suffixes have left the list that the runner waits on, which by itself would be a loosening. So `stranded` demands a lost disk for each, and that no lasting disk had its cause.

## The last pass

The promises were listed once more. A client could see these broken with no check noticing: reads at a frontier, pages of a trail, filtered listings, `uses`,
`unsent: 0`, and `copies` that count a dead plant. The explicit syncs at the end would also have hidden a connected tablet that had stopped streaming. Each now has a
check. Four themes reach what no draw did. One `backlog` run that was counted left a plant 5,664 ticks behind.

The first `flood` and `crowd` runs froze the runner, which had 2,500 threads. It now has fewer, and a crowd dials past the proxies.

| commit | seeds | runs | held | findings |
| --- | --- | --- | --- | --- |
| d14220b | from 20000, 20100, ... 20400 | 26 | 25 | 16 |
| 4a6198a | the next ones | 22 | 21 | 16. The checker crashed on 20402, and judged that record sound once it was mended. |
| 9256f17 | 20306; from 20204 and 20324 | 35 | 35 | |
| dfe19d8 | from 20008, 20108, 20420, 20500, 20600 and 20700; five earlier ones | 90 | 88 | 10 (20428), 17 (20704) |
| 9c354e7 | 20306, 20323; from 21200, 21300 and 21400 | 6 | 6 | |
| 6a0edef | from 22000, 22100, ... 22500; seven earlier ones | 61 | 58 | 10 (20428), 17 (9609), 18 (22306) |
| 2e831ba | from 23000, 23100, ... 23500; seven earlier ones | 32 | 32 | |

Hundreds 0 to 3 are `backlog`, `flood`, `crowd` and `two-disks`, as is 6. Then 4 is the default (but 20402 and 20403), 5 is harsh and 7 is *three*. Runs that were under way
when a build was replaced are not counted. A seed does not fix timing: 10, 17 and 18 are still there, though the last row does not show them.

| | check | fault | state |
| --- | --- | --- | --- |
| 16 | `progress` | After two lost disks, one keeper deferred a wiped plant's ticks for longer than the runner waits, though others had given them up. It learnt that only by offering them, and it offers none behind a gap (20306, 20323). | Fixed in dfe19d8. The first fix waited for the new branch to pass them, which needs a busy plant. |
| 17 | `progress` | A wiped tablet's suffix lacked a cause, and was still deferred at one plant after 105 s. In 9609 the runner therefore never played the operator, and `saved` and `identical` failed for entries that only a tablet had. | The stated ten minutes, which have [since gone](gone-for-good.md) |
| 18 | `restart` | Of three plants, one took 12 s to start while another was killed three times. The load average was up to 80. | Taken to be the stated limit of three plants |

### The simulator, on new seeds

| commit | seeds | failed |
| --- | --- | --- |
| about d14220b, with one excuse narrowed | 20,000 from 200300 | 2 |
| 9256f17 | 12,000 from 230000 | 0 |
| dfe19d8 | 100,000 from 300000 | 8 |
| 6a0edef | 100,000 from 400000 | 9 |
| 2e831ba | 100,000 from 500000 | 10 |
| d40880f | the same | 7: six under the third assumption of keepers, and 572194 |
| 1a1bdb5, with up to 12 plants, drawn timers and most of the [new checkers](simulator.md#guarding-a-redesign) | 5,000 from 1040000 | 1 |
| d4a38f5, with all of them | 5,000 from 1053000 | 1 |
| f9c6628 | 6,000 from 1060000 | 4 |
| b1a3e35 | 8,000 from 1070000 | 3 |
| b342f63 | 96,000 from 2000000 | 17: seven of `held`, three of `pieces`, two each of P1, `keepers` and `convergence`, and one of P9 |
| 977ef5a | 8,000 from 1110000 | 0 |
| c76838d | 6,000 from 1120000 | 1 |
| b81dd52 | 8,000 from 1130000 | 4: two pass with c81febf, one was about lost photos, and 1130348 is below |
| 440e1fa | 3,000 from 1140000 | 0 |
| 440e1fa | 200,000 from 4000000 | 23, listed next |
| 070532d | 148,000 from 5000000 | 4: two of P9, one of P7 and one of `convergence` |
| about c38e56b, with departures. From here on, some of the seeds have a theme. | 133,000 from 6000000 | 10, of which 4 were faults of the simulator |
| a46f61c | 148,000 from 8000000 | 9, of which 7 were faults of the simulator |
| about 2d7ceea | about 190,000 from 9000000 | 5: two of `keepers`, and one each of P3, P8 and `convergence` |
| about 1bfbc30 | 210,000 from 10000000 | 5: two of `keepers`, and one each of P7, P8 and `convergence` |
| 3a4801d | about 230,000 from 12000000 | 3: one each of P8, `prompt` and `verify` |
| ca294e9 | 237,120 from 14000000 | 5, **all open and not traced**. `held`: 14064023. `convergence`: 14632846 (a pack is lacking), 15214727 (a sync is deferred), and with `--theme clones` 14049454 (a lane is not saved) and 15209308 (a node is not ready). |

The faults of the runs after 440e1fa are in [simulator.md](simulator.md#what-the-next-runs-found). The 23 below replay at 440e1fa. [simulator.md](simulator.md#the-last-of-200000-seeds) has the reasoning behind the later fixes.

| seeds | what the checker saw |
| --- | --- |
| 4082442 | A release was judged without a tick that P9 requires. One plant had that tick only behind a gap. [Fixed as a kind](in-touch.md#every-way-to-hold-an-order). |
| 4179010 | A receipt said two copies while one of its causes had one. Fixed in a1ee85f. |
| 4112008 | A receipt came before any other plant had its tick. A keeper's refusal also ruled out its healthy clone. [Fixed](keepers.md#a-clone-that-cannot-write). |
| 4003420, 4069489, 4081926, 4146255, 4187661 | A receipt said one copy, though every plant was in reach. A keeper that had refused was not asked again. Fixed in a1ee85f. The last two to be traced, 4081926 and 4146255, pass with that change alone. |
| 4083183, 4155311 | A plant became ready without a tick that a keeper had. Both were faults of the simulator. In the first it gave a clone the mark of a first start. The second is the stated limit of snapshots, which the checker did not fully name. |
| 4059802, 4102218 | A run was adopted as a piece while a node still had its pack. A clone denied what was on its own shelf. Fixed by 4688b7e, and scripted later. |
| 4003061, 4176689, 4194446 | At the end, a plant lacked a pack that another node had. In the last two, a pack whose removal from the shelf failed was forgotten, which is fixed by 4688b7e. In the first, a carrier forgot one of two copies of a pack, which is fixed by fce6444. |
| 4148584, 4162444 | At the end, a node was not ready or had not sealed its patches. A plant stayed linked to an empty clone, and never dialled the ready plant again. Fixed in fce6444. |
| 4066539, 4174967 | A node never answered a call. Two tablets had handed over one tip. Fixed by 4688b7e. |
| 4027276, 4052937, 4128605 | A sync ended while the plant lacked an entry that the tablet had. In the first and last, older heads overwrote newer ones, which is fixed by 4688b7e. In the second, lanes that were copied without their ancestors counted as whole, which is fixed by fce6444. |
| 4159661 | The core's own thread read the disk, to compare a carried run with its twin in the log. Fixed in fce6444. |

At d40880f, 11 of 12 fault runs held: ten from seed 30000, and two from 30100 with `--theme crowd`. In 30009 one of three plants waited for a
keeper that was in trouble, which looks like [the limit for three plants](../spec/assumptions.md#a-dead-neighbour). Seed 561255 stopped failing at that commit
with no fix aimed at it, and was traced later (see the last row below).

All nine planted bugs were caught at 6a0edef, the rarest in 4 seeds of 2,000. All twenty were caught at about a201f01, the rarest within 715 seeds.

In seed 1130348 an order waited over 3 s for a shift that every plant had. Its eight plants were 0 to 40 ms apart by jitter alone, so their sites kept changing, and each change
puts off the reports of who has a shift. No answer was wrong. The checker was left as it is, and [the tree now holds still](simulator.md#sites-under-jitter) while a shift spreads.

The faults that were found from 1a1bdb5 on, and each change that a checker needed, are in [simulator.md](simulator.md#what-it-found). The fix for seed 2019198, in which
a plant stayed out of touch for good, got its scripted test only after echoes were redesigned. Two earlier attempts passed with the bug put back. On builds before 6d4a8bc, two seeds failed because a witness
tick came after the fleet had gone quiet. That was not traced, and it did not come again when about 2,500 more seeds were made to look for it.

| seeds | fault | state |
| --- | --- | --- |
| 316099, 325937 | A suffix was committed twice. A tick built on the first copy, and said `copies: 2` while no other plant had that cause. | Fixed in bdf7040 |
| 330920 | A plant could not start, since indexing its log's tail needed a damaged pack from before the checkpoint. | Fixed in 9c354e7 |
| 388565 | A stranded tick's run was never tried again once its parent had been adopted. A later tick stayed deferred for good. | Fixed in a12259e |
| 345999 | Plants asked for lost photos twice a second for ever. | Fixed in 6405f41 |
| 15, such as 213966 and 510123 | A plant became ready without a copied order, and knew of no plant that had it. In the two that were traced, two wiped plants named only each other. | Fixed as a kind: a lost store is now [told apart from a new one](../spec/protocol.md#starting), and waits for an established plant. The scripted tests are in `founding::`. |
| 395874, 475678 | The index and a pack were both damaged, and each repair needed the other. | Fixed: [the pack is mended without the index](delivering.md#the-index-and-a-pack-at-once) |
| 443810, 572194 | A photo never reached a plant, after a plant and a tablet were wiped. In the first, a carrier seems to have let go when two plants had the pack and one had the photo. | Fixed: [three causes](delivering.md#photos) |
| 409031 | After 14 lost disks, a carrier's syncs were still deferred after 23 minutes. | Fixed as a kind: a carrier's sync now succeeds once the plant has the suffix on its shelf. The seed no longer replays, so this is scripted. See [gone-for-good.md](gone-for-good.md). |
| 523229 | A connected tablet with two running clones never got one entry of a part on its list. No disk was lost. It had carried a clone's pack there, and the plant took a writer to have read what it offers. | Fixed: the tablet asks again |
| 522009 | A plant refused a file that a tablet wrote just after it had changed from everything to a work list. The file had held causes in it. | Fixed |
| 482716, 561255 | A sync with nothing missing took 528 and 534 bytes, where the checker allows 500. In the first, the tablet also offered a pack that it carried. | [Traced](delivering.md#two-idle-syncs-that-were-too-long): a race on the shelf, and a miscount by the checker |

## After the redesign

The promises had changed: P9 was new, an empty plant no longer founds a fleet, and nothing is adopted by timeout. Plants had also
begun to relay through hubs. The checks were written again from the documents, and the source was read only to trace failures.

### What changed in the checks

| before | now | why |
| --- | --- | --- |
| The runner adopted a tablet's export if no plant had its entries after 8 s. | It never adopts. It starts a plant alone, or has a tablet follow a dropped part again. | Those are the two cases that the manual leaves to an operator in such a run. |
| A piece was excused in any lane that a status named, from the status before. If a plant might have died unseen, it was excused in every lane. | It is excused only by a mark under the basis of that same answer. | The marks are in the trails, so nothing has to be guessed. |
| `unaided` asked whether any entry had lost every pack. | `pieces` asks it of each marked run, of its writer and of the plants. | This is what found fault 19. A carrier's copy no longer counts, since plants do not wait for carriers. |
| `restart` was stricter than the promise. | It allows the stated cases of a dead neighbour. | It had raised alarms on a right product (fault 18 and seed 30009). |
| | `blind`, `stale`, `empty`, `keepers`, `gaps`, `offline` and `backups` are new. `release` also counts what another plant has deferred. | |

Each has planted records. No wrong product was built to try the new checks, but `pieces` and `stale` have failed on real faults.

### Faults of the runner and the checker

- Faults and shifts were timed from before the nodes had started. On a loaded machine the first ones were silently skipped, and the
  first `peak` run had no shift at all. The clock now starts once the nodes are up.
- `idle-sync` failed when a plant sealed a witness between the last two syncs. They are now repeated until the history hash stands still.
- A cut was recorded 0.8 s after it had begun to end connections, so `keepers` blamed the product (20311). The record now has both times.
- `unaided` took a backup of a plant that was still empty for a disk (20101). The product was right to wait.

### Runs

The machine's 32 cores were shared, at load averages from 10 to 120. Only the first row is of a development build.

| build | runs | held | findings |
| --- | --- | --- | --- |
| f55ccfe, CI's three runs: three times each, twice of those on two cores | 9 | 9 | |
| f55ccfe | 30 | 24 | 19 (9001, 20101, 20103, 20301), 20 (20113), and the false alarm in 20311 |
| 677ebd6, with a first fix for 19 | 15 | 13 | 21 (21201, 21203) |
| f36f13f, with the fixes for 19 and 20. The runs include six of the seven seeds that had shown a fault. | 11 | 11 | |
| 072d12a | 6 | 6 | |
| c81febf: every theme but `crowd`, five harsh runs, and CI's three on two cores | 19 | 18 | 22 (24121) |
| 1abc17b | 3 | 2 | 23 (25001) |

| | check | fault | state |
| --- | --- | --- | --- |
| 19 | `pieces` | A lost run had no proof but its writer's next run, which built on another tablet's shift. The plant then adopted every deferred shift that had its causes, and marked them all as pieces: 139 marks in one run, of which 94 were on shifts of tablets that had lost nothing. | Fixed in 2b25b40. Such shifts are still adopted with the lost run, but they are whole and get no mark. Adopting only those that are needed was not tried. |
| 20 | `progress` | A tablet had sealed a pack with no entries between two deferred shifts. The log had all of its entries, so it counted as adopted and was left out of the survey. The next shift then seemed to lack that pack, and the tablet, which had it, never denied that. Everything that all ten tablets sealed afterwards stayed deferred for good. | Fixed in 9c7134a |
| 21 | `stale` | After two plants were wiped together, one or two others stayed out of touch until the run ended, and refused every release. They had fewer ticks on their shelves than the rest. | It looks like the fault that fa72f72 fixed, which that build lacked. It was not traced, since a restart cured it. It has not come again. |
| 22 | `keepers` | In a fleet of four, a plant's first list of keepers had one name. That keeper was cut off a few seconds after the founding and then wiped, so the list could not be replaced. The plant said `copies: 1` for 20 s, with two other plants in reach. | [Fixed](keepers.md#a-first-list-of-one-name). Seed 24121 then held three times of three. |
| 23 | `keepers` | Of nine plants, one was restored from before it had any keepers, and then killed four times. Once it was ready, it said `copies: 1` for some seconds, while at most one other plant was in trouble. | Not traced, since its record is gone. It may have been 22, as this theme harms plants during the founding. `keepers` held in three reruns after that fix, and the simulator now checks the same. One rerun [broke `blind`](in-touch.md#judged-against-or-built-on). |

The simulator had shown neither 19 nor 20. Its checker of pieces does not object to a run whose pack is on the adopter's own shelf.
Both now have scripted tests in `whole_or_nothing.rs`, which fail without the fixes. The first fix for 19 trusted the exchange's list of suffixes that follow no gap,
and its test showed that a run after a gap then lost its mark. The plant now looks at the seals itself.

### Tests that had become looser

The changes to existing tests since aabd7c5 were read, those of the simulator and of the exchange on real processes in full.

| test | what was lost | now |
| --- | --- | --- |
| `a_plant_adopts_a_lost_cause_by_itself_after_the_tablet_is_gone_too` | It compared only the holds and a count, and no longer the whole reading. | It compares all but what the mark changes. |
| `a_shift_goes_round_relays_that_are_paused` | Its successor pauses one plant, not four. | A new test pauses three of four plants at two sites. Its limit is the successor's 2.5 s, where the old test had 0.6 s. |
| `the_cache_keeps_to_its_bound_and_a_larger_lane_still_reads` | It looked only after a rest, so nothing tested the bound of a busy tablet. | A unit test does. |
| `a_chain_with_a_gap_is_adopted_and_its_writer_enrols_again` | After a restart it waits for the adopted suffix to leave the status, where it used to be gone at once. | Left. The plant finds that out in its first survey. |

## A check by a model that wrote neither the exchange nor the keepers

It had written the tablets' check of former lanes, and it mended fault 24 itself. The promises were listed again from the manual. These had no check on real processes, and now have:

| promise | check |
| --- | --- |
| A last copy in a dropped lane reaches the plants by itself | The runner no longer follows such a part again, and the theme `rollback` aims at it. The build from before that fix broke `saved` there. |
| A keyed call that is repeated after a lost disk counts once | `keys`. The same build broke it in both runs that were tried. |
| No part is released on a recalled gauge, and every recall is carried out | `recalls` |
| A silent plant is not called level | `behind` |
| A node stops cleanly on SIGTERM | A fifth of the kills are one. |
| Relays below a hub may die in a shift change | The theme `relays`, with 20 plants |

Revocation, retirement, full disks and plants that only dial out still have only the simulator or the end-to-end tests. There was no real power loss.

### Faults of the runner and the checker

- At load averages over 150, the runner's threads starved its proxies. Handshakes timed out, and plants were blamed for being out of touch (61000, 61006). The proxies now have a process of their own, and their
  stalls are on record. The first version of that searched every node's files for each connection, and a run with 20 plants never got going.
- `synced` held a referred sync to the plant that had been asked (64001). The tablets did lack patches which that plant had shown. The manual promises only what the plant named in the answer has, so the check now goes by that.
- In 65003 the two plants that were paused died of SIGHUP, just as the shell that had started the sweep ended. The seed held when it was run again.

### Runs

Each row had seeds of its own, from 61000 to 71999. The machine was shared, at load averages from 10 to 240.

| build | runs | held | findings |
| --- | --- | --- | --- |
| About 0c9b38a, with the old proxies | 8 | 6 | The starved proxies |
| Three builds between a46f61c and dbc2d00 | 29 | 26 | 24 (64006), the referred syncs, and the SIGHUP. One more run was stopped. |
| 1bfbc30 | 23 | 21 | 24 (66004, 66018) |
| With each of the first three mends of 24. All but two had the theme `two-disks`. | 8; 12; 8 | 7; 10; 7 | 24 (67004; 68001 and 68006; 69000) |
| de840b3: every theme, and `two-disks` seven times | 21 | 21 | |
| ca294e9: every theme, with 519,002 calls and 458 faults | 16 | 16 | |

| | check | fault | state |
| --- | --- | --- | --- |
| 24 | `saved`, `stranded`, `progress` | Two plants lost their disks, and a tick of one was stranded. Tablets that had lost nothing had built on that plant's later ticks. All that they sealed afterwards stayed deferred, and their syncs got 503, until an operator ran `adopt`. It came in 3 of the first 6 runs of `two-disks`. | Fixed in 8d92322 and de840b3 |

The simulator had met this fault, and had been taught to play the operator. A stranded tick can never be shown whole, so now its readable runs are adopted, as pieces, once a tablet's history rests on it. That took four steps, and
each of the last three came from a further run:

1. The ticks under a tablet's suffix are adopted in pieces.
2. A lost run could sometimes be proved only through the tablets' own suffixes. Those are now adopted with it, whole or not at all.
3. Until the adoption had been tried, the status called the tablets' suffixes stranded.
4. Loose lanes can rest on such a tick too.

Copies of the folders of 66018, 67004 and 69000 converged with no operator once the first, the second and the fourth step were in. Each step has a scripted test, in the simulator's `stranded.rs` or `adopting.rs`.

### Checks that were looser than they had to be

| check | was | now |
| --- | --- | --- |
| The way round one paused plant; round three of four at two sites | 2.5 s for both | 1.5 s and 2.2 s. They took up to 1.27 s and 2.05 s. The 0.6 s of version 0.1.0 is not met. |
| A busy fleet's wait for a tick, in `tempo.rs` | Under 30 ms | Under 20 ms again |
| The simulator's `pieces`, after an operator's `adopt` | Off for all plants | Off only for the plant that was told |
| The simulator's `held` and `convergence` | Only the lanes on a work list | All of a tablet's lanes |
| The simulator's checks of a new pack | Skipped if a shelf had the pack before any log | Made when it first enters a log. By its trace, this explains seed 6116913, which was not run again. |

The other excuses in [simulator.md](simulator.md) were read and left, since each follows a limit that the manual states. The 8 s for which a plant must have been ready is generous, and no shorter time was tried.
