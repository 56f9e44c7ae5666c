# A shift was called stranded while its cause was on the shelf

**Found by** the simulator, in seed 100003655 of `clones` at 5b5de14.

**How it showed.** A tablet had built on a tick whose pack was destroyed. It gave the plant its shift, and then that tick's run. The plant listed the shift as `stranded`, and the tablet's next
sync succeeded although no plant could read its patches. They were saved, and the plant put this right at a later survey.

**Cause.** A survey covers only what has waited for `stuck_ms`. The shift had, and the loose lanes had not. So the plant took the run for one of which no copy is left.
The same verdict decides whether a tick is adopted in pieces.

**Fix.** A suffix that lacks a run in some lane stays open while loose lanes of that part await their first survey.

**Test.** `stranded::a_shift_is_not_stranded_when_a_slow_tablet_has_just_given_its_cause`. Its first form passed without the fix, since the slow tablet also denied the pack too late.

**Cost.** A suffix that is truly stranded is listed as deferred for about a second after new loose lanes of its part have come.
