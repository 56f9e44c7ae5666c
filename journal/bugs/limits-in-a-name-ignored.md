# Limits in a name ignored

The tester `orders`, a model, found it. 0.9 passed under the name `Wall 1.2 MIN`.

**Cause.** Names gave limits in two forms only, only to rows with no other limit, and only from the one naming column.

**Fix.** Every naming column is read. Plain limits are kept. Those that may be only a name refuse a value that they alone would
fail, in QIF and DFQ too.

**Test.** `readings::limits_in_a_name_are_kept_or_refuse_a_value_that_they_would_fail`.

**Cost and notes.** A value of 3 under the name `Position 1.2` now needs `--ignore`. An old test demanded that it load, and was
changed.
