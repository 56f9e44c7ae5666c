# A wiped tablet's refusal makes an escape

This is open.

**Found by** a model, as a tester of [the refusal of old rows](only-new-doubled-an-edited-row-after-a-wipe.md).

**How it shows.** A timed log's failure is used as is, and its part is released. The tablet is wiped, and is given the log with `--only-new` before its sync. The part then reads `escape`.
Loading the whole log after the sync ends that. If the log has dropped its first row meanwhile, the flag needs a disposition.

**Cause.** That load is now refused, and [a refusal flags each value](refused-value-met-an-old-plan.md) that the tablet does not hold. The two fixes together brought this about.

**Fix.** None was tried.

**Test.** `cases/known/wiped_tablets_refusal_makes_an_escape.py` is expected to fail.
