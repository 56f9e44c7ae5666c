# A recall of laws 2 that a slow clock ended let old values count

**Found by** an earlier fixer, a model.

**How it showed.** A value from before the recall counted after the upgrade, and its part was released.

**Cause.** Such an end goes by dates, and this one was dated before the value.

**Fix.** An end that is dated before its own recall is from a wrong clock, so plants take it as one that must be seen.

**Test.** `an_end_of_laws_2_that_is_dated_before_its_recall_must_be_seen`.

**Cost.** Good values that were recorded under laws 2 after such an end are void too.
