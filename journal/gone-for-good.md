# Showing a piece only when its whole is gone for good

[spec/protocol.md](../spec/protocol.md#missing-causes) has the rules. [lost-causes.md](lost-causes.md) has the design that this replaced.

## The problem

The first design adopted a deferred suffix's causes after 15 s with every plant in reach, or after 10 minutes in any case. An
independent check on real processes found five faults in it:

- Plants showed 125 patches of a shift of 50,000, though its tablet still had all of it, and one side of a two-part order.
- A tablet's third pack came into the history without its second, with no fault anywhere.
- A hold that survived only in a tablet's lane reached no plant, and the plants released the part.
- A failure that one plant could not read stopped the release there for good, and nowhere else.
- A carrier with packs from after a gap had its syncs fail for good.

A storm on 40 real plants later showed the timeout adopting with no disk lost and no plant down: the logs had 117 adoptions,
while plants lagged by 10 to 30 s. The next storm, with the new rule, had none.

The common cause is that time was taken as evidence. A pack that has not come may be late, out of reach or lost, and only the nodes
that could have it can tell which.

## The choice: prevent it at the source, or ask

| option | what it closes | what it leaves |
| --- | --- | --- |
| A plant serves tablets only history that two plants have, and hands them whole packs when it is alone | One lost disk would no longer make a piece. | Two lost disks, a fleet of one, a gap in a file, and all that 0.1.0 has already served. |
| **Keep loose lanes and adoption, and adopt only on the word of all who could have the pack** | Every case, whatever made the piece. | A piece is shown, marked, where the first option would have kept the whole. |

Only the second was built, so this comparison is argument and arithmetic. The first cannot replace adoption, because of what it leaves, so
it would have been added to all of the second. It also has no natural bound. A tick can be admitted only after its whole chain, so each tablet at
a plant that is cut off would carry all of that plant's ticks: 126 MB an hour at 100 orders a second and 350 bytes an order. A site with no link
would do so for ever. And the wait for a second copy would lie on the path of every sync in a shift change.

What it would have saved is the rest of an order that was answered with `copies: 1`, which was never promised to outlive its plant. It remains
the way to go if that should be promised.

The hope that less machinery would be needed was not met. The timeouts, four guesses at whether a writer had lost its disk, the asking of every
tablet that comes, and the automatic adoption of parts of a stranded suffix are gone. But asking, copying and finding tablets that are ahead are
new, and the code for held history grew from about 1,800 lines to about 3,500, of which some 200 are its unit tests.

## The parts, and why each is as it is

**The writer is asked first, and the plants after it.** In the other order, a tablet can hand its pack to a plant that has just denied it, lose
its disk, and deny it too. Plants can do the same among themselves, so a new link to a plant voids the plants' answers so far.

**What is stuck goes to every plant.** That was needed anyway to stop the release everywhere. It also means that a writer can be asked at whichever
plant it meets, which replaced the guess from a chain that had grown on another branch.

**Lanes that a tablet gave together wait for each other.** Deciding by pack would read a little sooner. But it shows one side of an order while the
shift that builds on it must wait anyway, for no gain.

**A suffix with a cause on no disk is never shown in part by itself.** Its own pack is not gone, and nobody knows who wrote the missing entry, so nobody
can be asked. An operator can still have its other runs adopted.

**The mark is in the adopting tick.** A later order could be lost in a crash, and would leave a moment in which the piece read as whole. The mark builds
only on the runs that it names, so no lane is loaded for it.

**A tablet that is ahead is found from the heads that it states anyway.** The first design had ruled this out as a look-up on the busiest path. It is
one look-up for each stated position, in the job that makes the answer. The plant has usually said that it is level by then, so it takes that back. Holding
back that word until the list is answered would not do, since a tablet may have to state its list a second time.

**Lanes that have left the work list** could all be stated once more. But in the reference shift a tablet drops nearly 10,000 lanes at each shift change. So only those
that came from a plant with no other in reach are, which costs nothing while the fleet is linked.

**Nothing here runs for each tick.** Twice a second a plant walks what it holds, and it does not while it lags or is flooded. Only what is stuck is
read, and the next look waits in proportion to its size.

## Wrong guesses

- **"A tick that came over a live link is in its sender's log, so it is only late."** In 2 of 4,000 seeds a plant then never listed such a tick, and never
  denied its writer's other packs either, since it might have had them. We did not trace how the link came to be wrong. Such a tick is now stuck after 20 s.
- **"Each plant can ask the writer for itself."** A tablet that syncs with one plant left the others awaiting it for ever. A plant's question now also tells
  the others that the writer has denied.
- **"A mark can have the same key at every plant."** A plant could then write a second receipt under a key that it held, which the simulator caught in 2 of 3,000
  seeds. The key now depends on the adopter's start, and runs that came meanwhile are left out.
- **"Taking back the word that a plant is level is urgent."** On the urgent channel, the end of the answer overtook it in the simulator, and the tablet hung up
  with the only copy of a hold. It now goes on the answer's channel, and the tablet counts both words.
- **"A wiped plant hears of what is stuck soon enough."** It could become ready first, and release the part in that second. This was found by reading. A start now copies it.
- **"It is enough to remember the last other start that was asked."** What one start of a tablet stated is also asked of the next, which may be a clone. Three clones took turns
  for ever, and a sync that waited for them never ended: 1 seed in 8,000. Each is now asked once. In the same seed, two links retried a failing disk in turn without a rest.
- **"An operator's word ends when nothing is left."** It hung when the last stuck suffix was adopted from a file in the same call. An end-to-end test showed that.

## Results

Each part was switched off in turn, against the 30 scripted tests of missing causes.

| switched off | tests that fail |
| --- | --- |
| Waiting for the writer; for a plant with no link | 7; 6 |
| Copying to other plants | 10 |
| Asking a tablet that is ahead; for heads outside its list | 8; 2 |
| Letting a carrier's sync succeed | 4 |
| Telling other plants of the writer's denial | 1 |
| The marks | 1 |
| Copying before a start ends | 0 at first, since a small copy came with the history. The test now makes it slow, and fails. |

At 77703fa, 5 of 8,000 seeds from 1000 failed. None was a piece shown too early. Four were not about held history, and one was a tablet's run that a plant had not saved at the end of a sync.
Just before ef120af, 3 of 8,000 from 20000 failed: the clones above, a lane that a tablet fetched while it was off its list for a moment and so never stated, and one about keepers. The first two are fixed.

## What 96,000 more seeds found

At b342f63, 14 of 96,000 seeds from 2000000 failed on held history. They were sorted by reading their traces. A change to the exchange changes what a seed does, so a seed that
then passes shows little. Each fault got a scripted test instead, in `overlapping.rs`, which was seen to fail without its fix.

| seeds | cause | fix |
| --- | --- | --- |
| 5 | A tablet saved one plant's token just after a lane had come from another. Only its memory knew that the lane was unstated, and a restart or a clone lost that. | No token is saved while such a lane is unstated. |
| 3 | A whole-history tablet compared chains, then got the pack of a loose head over another link, and then looked for loose heads. The plant heard of neither. | It also states the heads that were loose at its hello. |
| 1 | A run's own pack was gone, but the one before it was at other plants, and the adopter's failing disk had kept it from fetching that. | A denial names its sender's tips of that chain, and counts once the asker has them. |
| 2 | A bit flipped in a staged copy, and every survey failed from then on. Loose lanes were read from the shelf again and thrown away as known. A tablet's waiting suffix had left the shelf, since two plants had it. | The fresh copy replaces the old. With no sound copy, the suffix is dropped and can be fetched again. |
| 2 | The pack was at a plant that had never been linked to the adopter's fleet. | None. Nobody there can know of that plant. |
| 1 | A shift rested on a stranded one, which only an operator may step over. | The simulator now plays that operator. |

Two simpler fixes were rejected by argument. A token could be saved with the log position at which its fetch began, but a start would then state every lane of a first answer again.
A plant could refuse to deny while it is ahead of the asker, but a plant that was wiped and is taking orders again is nearly always a tick ahead.

## Four faults from a later run

Eight seeds that failed at 440e1fa had four causes, which were found by reading their traces.

| seeds | cause | fix |
| --- | --- | --- |
| 4176689, 4194446 | A carrier let go of a pack that two plants had, and its disk failed to remove it. Both plants then lost their disks. The pack was still on the shelf, but nothing knew of it until a restart. | What could not be removed is read from the shelf again, as at a start. |
| 4059802, 4102218 | A clone carried the other life's packs on its shelf, and had not yet handed them over when it was asked. It looked only in its log, and denied them. | A tablet's denial names the ends of its own chain on its shelf too, and counts only once the plant has saved every tip that it names. |
| 4066539, 4174967 | Two tablets handed over a tip that the plant held already. The end of the first fetch dropped the want for both, so the second was never asked about the gap, and its sync never ended. | The tip is wanted again from each peer that still waits for an outcome. |
| 4027276, 4128605 | A plant's disk failed two rounds of asking one tablet for its lanes. The older heads were put back first, and then replaced the newer ones, which were never asked for again. | Heads that are put back are added to those that are there. |

The first three have scripted tests, and the fourth has a unit test.

## What is left

- A suffix that has been cleared for all of its parts is still listed as `stranded`, and stays on every shelf.
- A plant notices within 1.5 s that it is cut off. A lane that it serves in that time, and that the tablet drops before its next sync, is not stated again.
- A writer's denial is kept in memory. If every plant restarts, the writer is awaited again.
