# A report's date was taken for its values'

A model that tested the file readers found it. Old values in a newly printed report counted as taken after the recall of their gauge had ended.

Report Date and ReportPreparationDate were read as times of measuring, and an end of the test (K2412) hid an earlier start (K1204).

The date of a report or of its approval is no longer a value's, and an end does not stop the search for a start. `every_time_of_a_sheet_is_kept` and its twins for DFQ and QIF show it.

Such values have the time `unknown`, so every recall of their gauge voids them. A bare `Date` with no signature before it is still believed. The meaning of the K-fields was checked against aqdef-tools.
