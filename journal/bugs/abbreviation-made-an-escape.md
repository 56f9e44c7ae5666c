# An abbreviated description made a released part an escape

**Found by** a tester.

**How it showed.** A log had `Bore diameter`, and then `Bore dia` for the next part. Both were flagged.

**Cause.** Each had a word that the other lacked.

**Fix.** An abbreviation of three or four letters counts as its word.

**Test.** `releases::a_later_row_that_abbreviates_a_description_changes_nothing_for_the_first`.

**Cost.** Two parts that are described in wholly different words are still both flagged.
