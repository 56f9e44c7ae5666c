# Blank serial takes the one above

The tester `clients`, a model, found it. A second report with an empty serial went to the first one's piece.

**Cause.** An empty label was skipped, and the one above stayed in force.

**Fix.** An empty serial, part number, unit, gauge or date after a filled one refuses the rows below it.

**Test.** `sorting::an_empty_label_does_not_take_the_one_above`.

**Cost and notes.** It costs nothing but any refusal that is named above.
