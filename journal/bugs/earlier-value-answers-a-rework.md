# A value from before a failure answered its rework

**Found by** the tester `t-recall`, a model.

**How it showed.** A morning's file was first loaded after a rework was ordered. The finding closed, and the part was released.

**Cause.** Every run listed the lane's reworks, whatever its values' dates.

**Fix.** A tablet leaves a rework out for a value that is dated before its receipt or before the failed value, or in the future, and warns of that.

**Test.** `a_value_answers_a_rework_only_if_its_date_is_after_it`. The model now knows the rule too.

**Cost.** A bare date is the start of its day, so it answers no rework of that day.

**What did not work.** Barring values with no date too was written and taken back: most hand-made sheets have none, and could then close no rework. `record`
now [refuses such a file](undated-file-answers-a-rework.md) until the user says when it was measured.
