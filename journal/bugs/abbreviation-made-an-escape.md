# An abbreviated description made a released part an escape

**Found by** a tester.

**How it showed.** A log had `Bore diameter`, and then `Bore dia` for the next part. Both were flagged.

**Cause.** Each had a word that the other lacked.

**Fix.** An abbreviation of three or four letters counts as its word.

**Test.** `cases/clients/abbreviation_in_a_later_row_makes_an_escape.py`.

**Cost.** Two parts that are described in wholly different words are still both flagged.
