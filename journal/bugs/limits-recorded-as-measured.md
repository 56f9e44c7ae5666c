# Limits recorded as measured

The tester `clients`, a model, found it. With Actual empty, the limits under Min and Max were recorded as measured.

**Cause.** Any column of tolerances made Min and Max measured values in every row.

**Fix.** It is decided for each row. Bare Min and Max are measured only beside a value and beside limits that they do not repeat.
Otherwise the file is refused.

**Test.** `readings::a_bare_min_and_max_are_neither_taken_for_limits_nor_for_values`.

**Cost and notes.** It costs nothing but any refusal that is named above.
