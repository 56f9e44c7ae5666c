# Repeated corrections brought back an older value

**Found by** a tester, a model.

**How it showed.** A value and its corrections were sent again after a restore, and the part read the uncorrected value. Repeating only some of them could bring back an older correction.

**Cause.** Each copy of a measurement had only its own fixes, and a spent fix lost its place among the others.

**Fix.** The copy that stands for a measurement has the fixes of all. Copies of a fix are one fix, which comes before whatever replaced any of them. That replaces spent fixes.

**Test.** `any_share_of_a_values_corrections_can_be_repeated`.

**Cost.** Once a value has a keyed fix, each further fix starts a run.
