# Month first date undoes a recall

The tester `known`, a model, found it. `03/04/2026` was read as 3 April, after a recall's end.

**Cause.** The latest reading of a date was taken.

**Fix.** The order of the fields must follow from the file's dates or from `--date-order`.

**Test.** `tracing::every_time_of_a_sheet_is_kept`.

**Cost and notes.** Two old tests demanded the guess, and now use dates with one reading.
