# Handing orders over before the count changes

**Problem.** Majorities of two different lists need not overlap. Models that tested b026280d got a release over an answered hold through each kind of change.

**Design.** As in raft's joint consensus, a change is first announced, and a release then has to meet every majority with or without the plant. Joining plants were
already treated so, and leaving ones now share that formula. `Membership::hand_over` completes a change once the orders are where the next majority will look.

| option | why not |
| --- | --- |
| Use the echoes of releases to learn who has caught up | They count ticks that wait only in memory, and a starting plant gives none, though it may be the one that must retire another. |
| Use the census | It takes a shelved tick for held, whatever gap lies before it. |
| Let half of the old plants save a departure | Tried, and [wrong after a wipe](bugs/half-a-fleet-replaced-the-other-half.md). It stays only for two plants, of which neither could otherwise be replaced. |
| Stop counting any plant that has forked | Every restore forks, for good. |
| Have a doubted clone ask every 2 s whether its twin is gone | Tried. The simulator found that traffic never died down. The witness now answers again when that changes. |

**Holds during a join.** No majority commits a hold, so "a majority had it" must go by the plants that a holder listed at the time. A joining plant therefore catches up unlisted, as a learner
does in etcd, is then listed, and catches up again. Each hold is either in that second fetch, or was taken by plants that already listed the newcomer.

| option | why not |
| --- | --- |
| Count only on accounts of the last 5 s | A hold from those seconds is still missed, and a busy fleet on a slow line never gets there. |
| Admit one plant at a time, as raft does | Joining plants would have to agree on their order, and a dead one would stop the rest. |
| Count at once, but in doubt | The old plants could not release during the second fetch. |

A plant that an operator has already retired, revoked or replaced adds nothing to a new hold's majority. Its handover may be over, and a cut-off plant cannot know that.

**The theme `members`.** Its first version drew splits and slow lines evenly, and passed 200 seeds with four known bugs in place. It found them once it left a minority behind on purpose, and split
the fleet just as the count changed. The code of 210a56ac then released over a hold in 4 of 300 seeds.

**A changed test.** Where over half of the plants have left, the simulator's operator now retires a revoked plant too, as the manual says. Seed 82 had demanded a release from one plant of three
that had revoked the other two, which is the bug. The operator also forces out a plant that has left where fewer than half of the plants have kept their disks. Seed 19 had demanded a release there.

The set-up of the end-to-end tests in `roaming.rs`, and of `a_suffix_travels_as_a_file`, relied on a second plant founding a fleet unasked. It now gives that plant `--start-alone`.

**Not mended.** This case gives a plant the same bytes as one in which it must release. It has a marked test.

| case | what it looks like | why a refusal will not do |
| --- | --- | --- |
| The first enrolled plant is started last, with no `--peer`, and [cannot see the fleet's folder](bugs/first-plant-founded-a-second-fleet.md). | The first start of the tutorial | No first plant would start as the tutorial says. |

**A fleet whose first enrolled plant never runs** meets the other side of this. Its plants name only each other, just as a new site does whose operator forgot the `--peer` to the fleet. Release b026280d
founded a fleet in both cases. Now both take holds and release nothing, and the status names `--start-alone`. A fleet that has run is not affected, since it has its roster.
`fleet_without_its_first_plant_releases_nothing.py` and `new_site_with_no_peer_in_its_fleet.py` in `cases/members` are the two histories.

**Another changed test.** `a_plant_does_not_leap_from_the_last_sound_copy` relied on three holds filling an era. When the founding took other ticks, it found nothing to rot. It now works on in that case.

Two checkers raised false alarms. `prompt` demanded a release of a plant whose unheard plants all ran twice, and said so in their status (seed 61000073 of `clones`). It now skips that release. `copies` was not
told of a crash between two syncs, so a quick restart passed for no fault (seed 61000000).

**Each rule has a test that needs it.** Seventeen rules were switched off, one at a time. Each made a scripted or unit test fail, after one test had been made stricter.

With one fix taken out at a time, the theme fails at seeds 50 and 71. It did not find the old echoes in 150 s, so their planted patch names a unit test.
