# Gauge label dropped

The tester `clients`, a model, found it. Six ways to label a gauge were dropped, so a recall missed the parts.

**Cause.** Only the first label of a field was kept, and `name` or `inspection` made a label harmless.

**Fix.** Labels of gauges add up. A stray code, and a gauge below the last table, are refused.

**Test.** `tracing::every_gauge_of_a_sheet_is_kept`.

**Cost and notes.** The first version lost a gauge that a second table repeated beside a new one, and took the `CMM` of
`Equipment,CMM` for a label. The test has both.
