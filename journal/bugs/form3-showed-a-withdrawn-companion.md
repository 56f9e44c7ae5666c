# Form 3 showed a withdrawn value by its second gauge

**Found by** a tester.

**How it showed.** A value on two gauges was withdrawn and measured again. The form had both values, and the old gauge.

**Cause.** A correction has one target, so the value's companion still counts.

**Fix.** On the form, a companion shares the withdrawal or correction of its value. The reading still counts it: that needs a change to the laws, and is open.

**Test.** `a_companion_shares_the_correction_of_its_value` in the files crate. `cases/clients/reading_shows_a_withdrawn_value_by_its_second_gauge.py` shows what is open.

**Cost.** One more pass over a characteristic's entries.
