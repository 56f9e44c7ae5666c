# DFQ second part goes to the first

The tester `reports`, a model, found it. A second part's line of values got the first part's limits.

**Cause.** Every line was numbered from the file's first characteristic.

**Fix.** aqdef-tools numbers them so, and aqdef-reader from the latest part's first. A line that fits both readings is refused.

**Test.** `tracing::a_line_of_values_that_may_be_of_either_part_is_refused`.

**Cost and notes.** It costs nothing but any refusal that is named above.
