# A repeated call voided a later retest

**Found by** a tester, a model.

**How it showed.** A keyed value with no date was voided by its gauge. A wiped tablet then took the call's repeat. A sound retest that was dated between the void and the repeat was saved as void.

**Cause.** A tablet takes a value for an old one if its date is no later than that of a voided value. The repeat's copy was dated when it was saved, and counted as such a value.

**Fix.** A late copy's date is left out.

**Test.** `cases/reloads/repeated_call_voids_no_later_retest.py`.

**Cost.** In a lane with repeats, a value that may be an old one is compared with each value of its gauge.
