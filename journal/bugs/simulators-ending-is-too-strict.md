# The simulator's ending fails on three things that the product may do

**Open.** These faults are in the simulator. They were found in the run at 1045e98, and left because the last long run had begun. So the seeds still fail, and they are the only tests.

## A flipped bit in the index is found too late

**Seeds** 130036492 and 130134464. A bit was flipped in a segment of a running plant's index. A read in the last checks was refused as damaged, and the plant rebuilt its index, as it should.

**Cause.** `find_flipped_bits` verifies each damaged node once. But `MemoryDisk::map` gives a copy, so a running node does not see a later flip. `retire_and_return` then restarted the plant, which mapped the damaged file.

**What was tried.** With a second call of `find_flipped_bits` after `retire_and_return`, both seeds passed.

## The operator does not drop a part that holds back a list

**Seed** 130091663. A tablet's syncs went on failing, since [its list had grown](../../docs/protocol.md#a-list-that-has-grown) and it showed a run of a stranded shift. The README lists that limit.

**Cause.** The simulated operator drops such a part only in `converge`, which had nothing to wait for. `give_up_orphans` then demanded that every sync succeeds.

**What was tried.** With a call of `drop_parts_that_hold_back` near the end of that wait, the seed passed.

## A lost sector is met after the faults are over

**Seed** 130122677. A sector was lost among the zeros that a tablet's log had written ahead of its end. Eight seconds later an append ended in that sector, and got `EIO`. The sync failed and the batch was undone, as `docs/storage.md` says.

**Cause.** `find_flipped_bits` reads what a log holds, and not those zeros. So `measure_syncs` took the disk for healthy.

**What was tried.** A second sync succeeded. The seed was not brought to pass: the trial's extra syncs upset the check of their cost.
