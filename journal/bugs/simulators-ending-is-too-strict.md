# The simulator's ending failed on three things that the product may do

The seeds below mean these runs only at 7f7db13, where the first two fixes were tried.

## A flipped bit in the index was found too late

**Seeds** 130036492 and 130134464. A bit was flipped in a segment of a running plant's index. A read in the last checks was refused as damaged, and the plant rebuilt its index, as it should.

**Cause.** `find_flipped_bits` verified each damaged node once. But `MemoryDisk::map` gives a copy, so a running node does not see a later flip. `retire_and_return` then restarted the plant, which mapped the damaged file.

**Fix.** The ending looks for flipped bits again after that step. Both seeds pass.

## The operator did not drop a part that held back a list

**Seed** 130091663. A tablet's syncs went on failing, since [its list had grown](../../spec/protocol.md#a-list-that-has-grown) and it showed a run of a stranded shift. The guarantees list that wait.

**Cause.** The simulated operator dropped such a part only in `converge`, which had nothing to wait for. `give_up_orphans` then demanded that every sync succeeds.

**Fix.** The operator drops it at the end of that wait too, under the same exact conditions. The seed passes.

## A lost sector was met after the faults were over

**Seed** 130122677. A sector was lost among the zeros that a tablet's log had written ahead of its end. Eight seconds later an append ended in that sector, and got `EIO`. The sync failed and the batch was undone.

**Cause.** To write a part of a sector, the system must read the rest. So a sector that held nothing could fail a call.

**Fix.** An append that gets `EIO` is tried once more, with zeros up to the end of its last page. Nothing of the log follows an append, so those zeros can destroy nothing.
Rewriting the whole page was not chosen: its start may hold the open batch's earlier records, which no parity covers yet.

**Test.** `a_lost_sector_among_the_zeros_ahead_fails_no_batch`, in the store's `parity.rs`.
