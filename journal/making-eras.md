# Making eras, dropping, and starting from an era

**Problem.** [The archive and the floor](eras.md) existed, but nothing said who writes an era, when a plant may drop its log, or how a plant far behind goes on. Any plant may be dead, wiped,
restored or cloned, and any place may be dead or may lie. [The protocol](../spec/protocol.md#eras) has the rules, and [archive.md](../spec/archive.md) is the manual.

## Decisions

**Nobody claims an era.** The first plan had the writer claim each number in the archive. That needs one place that is always up and honest, and a successor for a claim that cannot be attested.
Now rival eras are harmless. The greatest number wins, and then the least id. A plant that dropped history for a loser leaps to the winner, and takes that history along.

**The writer and the attesters stay the same** until they fall silent. Each other plant waits 15 s times the square of its rank, so a long merge does not set all to work.

**A plant that drops reads every object in every place itself.** That costs each plant about 3.6 times its log in reads, with two places. A look at sizes alone would pass a rotten copy, and is used only for a leap.

**A place has an id, and one that a plant has known never gets a new one.** Otherwise a share that is not mounted would pass for an empty archive on the local disk.

**A plant leaves unsealed packs in the archive for the writer.** Photos and plans need not reach every plant, and one pack that no era has keeps all the log after it.

**A leap builds a second log** on the era, with all that the era lacks of the first. One change of the log's manifest then switches, as the store opens. A route through the shelf lost, since acknowledged history would be out of
sight for a time. A leap only when the era has everything lost, since a restored plant's own ticks may be nowhere else. The price is a short restart.

## Wrong guesses

- **Spare processor time is enough.** At the lowest priority on a loaded machine, a plant with a budget of 32 MiB grew to 111 MiB. Eras now get a higher priority once they are an eighth of the budget behind.
- **A plant may leap once it is in touch.** One that lags is never in touch. It now needs answers from most plants.
- **Any sound era is worth attesting.** A writer that was two ahead made rivals of attested eras, with 121 needless leaps in 400 seeds. With attesting kept to the winning line there were 51 in 500.
- **A photo below the floor is held.** When it was cited again, a plant asked for it for ever. It is now logged again from the archive.
- **A stream outlives a drop.** A transfer that a drop overtook failed, and a cold old tip made a peer send its whole chain. Streams now go on from their last tips.

## Measurements

These are single runs on a loaded machine. In an aged fleet with a budget of 32 MiB, disks stayed between 28 and 32 MiB over 75 eras, and a wiped plant was ready in 1.9 s.
An attester spent 0.36 s of processor time for each MiB of log. That is most of a core at the reference peak. Receipts beside it have not been measured on a quiet machine.

[earning-the-drop.md](earning-the-drop.md) says what the simulator found, and [years-of-age.md](years-of-age.md) what long runs did.
