# A start after one lost sector took minutes

**Found by** the tester `disk`, a model.

**How it showed.** A plant that had lost an early sector took 223 s to be ready, where a wiped one took 1.5 s.

**Cause.** The log was cut at the sector. Each later batch became a shelved suffix, and those go through the intake one by one.

**Fix.** [Parity](lost-sectors.md) restores the sector, so nothing is cut: with 41,658 batches the plant took 1.4 s. I did not change how
long a cut takes after wider damage. The script in `cases/disk` now takes the parity too, and keeps its mark.

**Test.** The sweeps in the runtime's `sectors.rs` demand that no sector leads to a cut.

**Cost.** That of parity.
