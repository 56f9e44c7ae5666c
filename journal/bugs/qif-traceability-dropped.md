# QIF traceability dropped

The tester `clients`, a model, found it. Gauges, errors and dates in a component's Traceability, a feature or a report were
dropped.

**Cause.** Traceability was listed as harmless, and measured features were not looked at.

**Fix.** Both are sorted child by child, by the public QIF 3 schema. Devices and times are gathered from every place that it has
for them in results.

**Test.** `tracing::every_gauge_error_and_time_of_a_qif_file_is_kept` and `every_cell`.

**Cost and notes.** `every_cell` found eight more places where an added element was passed over. A report's date is only the
latest that a value can be, and counts only if the file has no other. One public sample names no device for a measurement and
lists several, and now needs `--ignore`.
