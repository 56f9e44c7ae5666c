# A start after one lost sector took minutes

**Found by** the tester `disk`, a model.

**How it showed.** A plant that had lost an early sector took 223 s to be ready, where a wiped one took 1.5 s.

**Cause.** The log was cut at the sector. Each later batch became a shelved suffix, and those go through the intake one by one.

**Fix.** [Parity](lost-sectors.md) restores the sector, so nothing is cut: with 41,658 batches the plant took 1.4 s. After wider damage it still
took 23 s. A profile showed nothing quadratic by then, only three hand-overs between threads for each suffix. The shelf is now read in groups of up to 256, and it took 10 s on a busy machine.

**Test.** The sweeps in the runtime's `sectors.rs` demand that no sector leads to a cut. The script in `cases/disk` takes the parity too. It judges by time, and so is run by hand.

**Cost.** That of parity.

**What was left.** A start that really cut a log of 40,000 small batches still took about ten times as long as one with an empty disk, and failed the script at times.
The profile of the commit thread was mostly `fdatasync`. A batch with ticks of several plants is cut into parcels when it comes off the shelf, and each such batch put its parcels back with syncs of its own.
All that one job defers now shares one write to the shelf. The start took 18.5 s before and 8.0 s after, in one run each on a machine with a load of 58 to 76 on 32 cores.

A plant that still has its index now [needs no cut](../refilling-holes.md) for such damage.
