# A recall of laws 2 that a slow clock ended let old values count

**Found by** an earlier fixer, a model.

**How it showed.** A value from before the recall counted after the upgrade, and its part was released.

**Cause.** Such an end goes by dates, and this one was dated before the value.

**Fix.** An end that is dated before its own recall is from a wrong clock, so plants take it as one that must be seen.

**Test.** `an_end_of_laws_2_that_is_dated_before_its_recall_must_be_seen`.

**Cost.** Good values that were recorded under laws 2 after such an end are void too.

**What did not work.** If the clock was slow at both orders, their dates agree, and the value still counts: `cases/known/earlier_recall_was_slow_throughout.py`.
A value that was offline then has the same history as a good one. One that the plant held lies under a void that is dated before it, which a plant could look for.
That takes the lane's graph where only its state is at hand, and was not built. Heights alone would void good values from tablets that follow no part.
