# The simulator finds a flipped bit in the index too late

**Open.** The fault is in the simulator.

**Found by** the simulator, at seed 130036492 in the run at 1045e98. The seed fails at 17f1268 too.

**How it showed.** A bit was flipped in a segment of a running plant's index. A read in the last checks was refused as damaged, and the plant rebuilt its index. That is what it should do, but the check expects a healthy plant.

**Cause.** `find_flipped_bits` verifies each damaged node once. But `MemoryDisk::map` gives a copy, so a running node does not see a later flip. `retire_and_return` then restarted the plant, which mapped the damaged file.

**What was tried.** With a second call of `find_flipped_bits` after `retire_and_return`, the seed passed. The change was left out, since the last long run of the simulator had begun. So the seed still fails, and it is the only test.
