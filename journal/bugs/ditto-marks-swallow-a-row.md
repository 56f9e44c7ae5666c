# Ditto marks swallow a row

The tester `clients`, a model, found it. Two ditto marks joined two rows, so one piece got the next one's value.

**Cause.** The check wanted an odd number of quotation marks, or a whole row on one line of the cell.

**Fix.** A cell is refused if its lines together hold a row's separators. That is now checked for labels below a header too, and a
quoted ditto mark is no gauge.

**Test.** `sorting::ditto_marks_swallow_nothing`.

**Cost and notes.** It costs nothing but any refusal that is named above.
