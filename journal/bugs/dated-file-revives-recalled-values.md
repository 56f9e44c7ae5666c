# Dated file revives recalled values

The tester `clients`, a model, found it. Five forms of a date were dropped, so old values counted after a recall.

**Cause.** Only one column or label of time was read, and text that was not understood meant the present.

**Fix.** All times are read and joined, the earliest counts, and text that is not understood is refused.

**Test.** `tracing::every_time_of_a_sheet_is_kept` and the tests in `time.rs`.

**Cost and notes.** A bare date is now the start of its day, so values of the day on which a recall ends need their time.
