# A tablet that has lost nothing waits for an operator

This stays, as a [limit](../../spec/assumptions.md#lost-causes).

**Found by** a tester, a model.

**How it shows.** A shift writes to X and Y, and builds on an order on X. Every copy of that order is then destroyed. A second tablet has fetched Y and flagged it. The plant saves the flag, but does not show it until an operator adopts the shift.

**Cause.** The flag builds on the shift's run on Y. The run on X can never be read without its parent, so to show the flag is to show half of a shift.

**Why it stays.** In one history the order is on no disk. In another it is on a tablet that is switched off, and that fetched it before the plant was restored. The plant holds the same bytes in both, and hears the same answers.
In the second, showing the flag would break up a shift that could have been whole. Waiting is safe in both, because the flag is saved and stops a release. So the plant waits, and its status names the command.

**What was tried.** The first design adopted after a timeout, and [showed pieces of sound shifts](../gone-for-good.md#the-problem).

**Test.** `cases/stranded/bystander_waits_for_an_operator.py`, which is expected to fail.
