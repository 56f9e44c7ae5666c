# An undated file of JSON Lines undid a recall

The tester `t-laws`, a model, found this. A missing `at` meant now, so an old file counted after a recall's end. `twinlaw record` now gives the time `unknown` to such a value
in a named file, if it has a gauge. Standard input and the API still mean now. A file of new values from a gauge that was recalled needs dates.
The test is `a_file_of_json_lines_with_no_dates_does_not_follow_a_recalls_end`. It was not run without the fix.
