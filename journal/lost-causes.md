# A saved suffix whose cause is lost

This is the first design. Its timeouts, and the list under "What is left", were replaced by [gone-for-good.md](gone-for-good.md).

## The problem

A tablet builds on an order that one plant has. That plant loses its disk. The tablet hands its shift to another plant,
which shelves it and says so. The first design left the rest to an operator, who would copy the order from the tablet's
lane. If the tablet lost its disk first, the shift lay on the shelf for good.

The [fault runs](fault-runs.md) showed it in 8 of 151 runs. At 12067ca it broke 4 of the 12 harsh runs from seed 1300,
with the runner playing the operator.

## The decision

The plant takes the lacking lanes from the tablet in the same exchange, shelves them, and only then says that the suffix
is saved. If their packs do not come, it adopts the suffix's ancestors by itself.

Only this design was built. The others were set aside by argument, and not by measurement.

| option | why not |
| --- | --- |
| Send the ancestors with every suffix | Every sync would pay for a case that takes a split or a lost disk. |
| Admit the lanes unsealed, as a tablet does | A plant's history hash is over seal chains, so plants would read differently under one hash. |
| Adopt at once | An adoption shows only some lanes of a shift or an order, and nearly every missing cause is merely late. |
| Adopt after one fixed time | A short time adopts in every split. A long one leaves orders on those parts waiting, though every plant has said that it lacks the pack. Hence 15 s with all plants in reach, and otherwise 10 minutes. |
| Elect one plant to adopt | Only those that the tablet met have the lanes, and a second adoption costs only bytes. A random delay does nearly as well. |
| Always adopt the suffix with its causes | It would be stored twice. That is needed only behind a gap in a chain. |
| Shelve nothing until its causes are here | No orphan would ever be left. But if the link breaks and the tablet then loses its disk, a whole shift is thrown away for the sake of a few runs. See below. |

The two times are judgement. Nothing was measured to choose them.

Revoked writers needed nothing new. Adopted runs keep their proofs, and plants already void those that were sealed after
the last trusted seal.

## The wiped tablet that could never sync again

That was fault 9. A plant asked a writer to fill any gap before an adopted suffix of its chain, on the belief that a
writer has its whole chain. A wiped tablet does not, but it can *carry* packs of its earlier life, which another tablet
gave it. So each sync asked, got the same suffix again, and failed. Now each start is asked once.
`a_wiped_tablet_that_carries_its_own_packs_from_after_a_gap_syncs_again` fails with that fault's message if this is undone.

## Wrong guesses

- **"An adoption is harmless."** In seed 1300, a tablet had built on one side of an `install`. Only that lane was adopted,
  and the client's retry was answered as accepted, though the other part had no receipt. Such a retry now gets a 503 that
  names the part.
- **"A plant can ask once the link has brought all else."** A plant that was killed in a long hand-over restarted with 42
  suffixes on its shelf, and the causes of none that its status listed. It now asks as soon as the first is deferred.
- **"Support can be judged by lane."** One suffix with a lost cause would then hold up every other in that lane. This was
  found by reading, and has a test.

## Results

`python3 faults/sweep.py`, on a shared machine at load 50 to 90. *Harsh* is
`--faults wipe,restore,silent,reset,one-way --gap-s 0.6`. After 12067ca the runner no longer helps with deferred suffixes.

| commit | seeds | options | runs | held | what broke |
| --- | --- | --- | --- | --- | --- |
| 12067ca, before | from 1300 | harsh, 3 plants | 12 | 8 | A suffix deferred for good, four times |
| the first version | from 1300 | harsh, 3 plants | 12 | 11 | The retry above |
| 2589b2f | from 5000 | harsh, 3 plants | 40 | 38 | 5039, a suffix, and 5032, a kept tick, with [a cause on no disk](#a-cause-on-no-disk) |
| e8f54ca | from 1300, and 3303 | harsh, 3 plants | 13 | 13 | |
| e8f54ca | 305, 311; 1000, 3006 | harsh; default | 4 | 4 | |
| e8f54ca | from 6000 | harsh, 3 plants | 24 | 24 | |
| e8f54ca | from 6100 | harsh | 20 | 19 | 6105, by the runner's own fault |
| e8f54ca | from 6200 | default | 6 | 6 | |

In 45 of the 67 runs at e8f54ca a plant adopted by itself. The runner also gave 1065 `adopt` commands there, for
entries that nothing builds on.

In seed 6105 the last statuses were taken after each plant's own read-back, and a plant's witness of the minute fell
between two of them. They are now taken together. That narrows the race, and does not end it.

## A cause on no disk

With two disks lost, 4 of 30 runs of seeds 3201 and 301 never came to rest (26d33d1). A tablet's suffix had been shelved without its causes, and stayed
deferred. Or a keeper had shelved a tick, and its wiped writer waited for the tick's cause until it was given `--start-alone`.

| option for the tick | why or why not |
| --- | --- |
| Start without it after a while | The cause may be on a tablet that is offline. Then one lost disk gives a wrong answer. |
| A keeper answers only once it has admitted the tick | Sound, but every receipt would wait for whatever the keepers are still fetching. |
| Start, and refuse reads of the tick's parts | Never wrong, but those parts would be refused for good. |
| The starting plant first adopts what it can | With one lost disk and a tablet that is a few seconds late, it would show pieces of orders for nothing. |
| **A copy counts only if its causes are in another plant's log too** | Then a tick whose cause no plant has was never answered with copies, or two disks are gone. |

Only the last was built. A keeper that has admitted the tick proves it at no cost. Otherwise the writer must know that the tick builds on nothing that it alone
has, so it lists its commits until another plant is known to have each. What comes from a plant leaves the list at once. In three runs of
`twinlaw fleet --plants 5 --tablets 30 --patches 50000 --order-rate 500 --duration-s 10`, with a probe, all 5,105 receipts of each had a keeper that had admitted the
tick, so the list held up none. That fleet has no delay between plants. **It was not measured in a storm.**

The same reasoning lowered `copies`. Two keepers that had only shelved a tick used to make it 3, though two lost disks could leave it unreadable.

A suffix that is given up is now *stranded*. It stays, since a tablet may yet bring its cause. It used to hold up every order that it would have changed, such as any
with `expect`. Now it stops only a release. Dropping it would release a part that is known to have failed.

Single faults seldom meet in the 100 ms that this takes: one start in 100,000 seeds had. So the simulator aims a wipe there. Of 2,000 seeds, 17 fail if
causes are not counted, and 5 if a start waits for ever.

Wrong guesses:

- **"A tick that has waited 15 s, with every plant in reach, has lost its cause."** It may only be behind a slow suffix, as in a storm. For half an hour of commits, keepers adopted pieces of
  such ticks. No seed or fault run showed it, and reading the code again did. Now the writer must have said that it cannot admit the tick either.
- **"A wiped tablet soon tells the plant that has its suffix."** In one run of 301 it synced only with others. Growth of its chain on another branch now says the same.
- **"A plant's own ticks never build on what is still spreading."** One from an earlier life may, and a later tick may follow it (seed 37180). And a file that repeated a suffix cleared its mark (37772).
- **"Once started, always started."** The tick stays on the plant's own shelf, so each later start would have had to hear every plant. A note says which ticks it has gone on without.

Fault runs, at loads of 40 to 140. *Three* is as in [fault-runs.md](fault-runs.md#a-third-pass).

| commit | seeds | options | runs | held | what broke |
| --- | --- | --- | --- | --- | --- |
| ae78556, before | 301; 3201 | harsh; 6 plants | 6; 6 | 6; 4 | `restart`, for [a wiped keeper beside a dead one](keepers.md#what-cannot-be-had) |
| 0445963 | from 3300; from 301 | harsh, 3 plants; harsh | 12; 10 | 12; 10 | |
| b282ac2 | from 3201 | 6 plants | 10 | 9 | Finding 14 |
| 103d8c0 | 301; 3201 | harsh; 6 plants | 12; 10 | 11; 8 | The wiped tablet above; `restart`, as before |
| 0bb4674 | from 9600 | three | 12 | 10 | Finding 15 |
| 4535e33 | 301; from 301; from 3201 | harsh; harsh; 6 plants | 10; 10; 10 | 10; 10; 10 | |
| 2c6f971 | from 301 | harsh | 4 | 4 | |
| 1ce4c8f | 9608 and 9609, twice | three | 4 | 4 | |

No run ended with a stranded suffix, and those before the change did not show the fault either. So the evidence for the cure is the simulator's.

## What is left

- A tablet that is wiped, and then neither writes nor meets the plant with its suffix, leaves that suffix deferred for 10 minutes. So may a restart of that plant. The fault runs wait 60 s.
- Causes are dropped once no suffix waits for them. If they had a later failure that its tablet had not handed over yet, the plant forgets it, and may release the part. That seems to be what
  seed 35904 shows at 2c6f971. **It is not fixed.**
- Nothing lets an operator release a part whose failure or hold is stranded, at a plant that has it.
- A plant takes another's word that it has a cause. If that one has lost its disk since, unknown to it, one more lost disk is enough.
- Entries that nothing builds on still need an operator, if they survive only in a tablet's lane. To notice them, a
  plant would have to look up every position that a work list states, on the busiest path of a shift change.

## Eight waiting suffixes starved a ninth

To keep retries cheap in a storm, a plant tried only a chain's first eight waiting suffixes when most of them failed. Three
fault runs (seeds 9614, 9812 and 9816) then stalled with every cause on disk. We first suspected a cycle between shelved
suffixes. But copies of the same folders caught up when restarted, which put the fault in memory. A forked tablet's two branches
share one queue, so eight that waited on one branch hid the other's. A retry now starts at the first suffix whose cause has come.
100,000 simulated seeds had not found it, and a scripted test now fails without the fix.

## Dropping causes dropped a failure

A tablet that is asked for causes gives whole lanes. In simulator seed 35904 one of them had a failure that the tablet had
sealed after its hand-over. The plant rightly held back a release, adopted the ancestors, dropped the lanes as no longer needed, and
then released the part. Asking only for ancestors would not do, since a later run may be what vouches for one. So lanes now stay until the log
has all their entries, and count as stranded. The price is that such a part cannot be released at that plant until the pack comes, or
an operator adopts the lane.
