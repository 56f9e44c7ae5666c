# Second gauge field dropped

The tester `clients`, a model, found it. `Equipment ID` was dropped beside `Instrument`, and K2401 beside K0012.

**Cause.** Of the fields that may hold a gauge, only the best was read.

**Fix.** All are read, with the catalogue's name for K0012.

**Test.** `tracing::every_gauge_of_a_sheet_is_kept` and `every_gauge_time_and_remark_of_a_dfq_file_is_kept`.

**Cost and notes.** Such a file gives a patch for each name. The further ones are left out of its key, or a file from before the
upgrade would count twice.
