# A start after one lost sector took minutes

**Found by** the tester `disk`, a model.

**How it showed.** A plant that had lost an early sector took 223 s to be ready, where a wiped one took 1.5 s.

**Cause.** The log was cut at the sector. Each later batch became a shelved suffix, and those go through the intake one by one.

**Fix.** [Parity](lost-sectors.md) restores the sector, so nothing is cut: with 41,658 batches the plant took 1.4 s. After wider damage it still
took 23 s. A profile showed nothing quadratic by then, only three hand-overs between threads for each suffix. The shelf is now read in groups of up to 256, and it took 10 s on a busy machine.

**Test.** The sweeps in the runtime's `sectors.rs` demand that no sector leads to a cut. The script in `cases/disk` takes the parity too. It judges by time, and so is run by hand.

**Cost.** That of parity.

**What is left (open).** A start that really cuts a log of 40,000 small batches takes about ten times as long as one with an empty disk, which is near the script's limit. In [the final check](../final-check.md) it
was not back after 21 s, on a busy machine. One run of each build side by side then failed at 17f1268 and passed at 71ad06a, in 18 s. So the smaller batches of a cut are not the cause. No fix was tried, and the script is marked as one that fails at times.
