# An undated file of JSON Lines undid a recall

The tester `t-laws`, a model, found this. A missing `at` meant now, so an old file counted after a recall's end. `twinlaw record` now gives the time `unknown` to such a value
if it has a gauge. The first fix left standard input out, so `cat old.jsonl | twinlaw record -` still undid a recall. Only the API now means now. A file of new values from a gauge that was recalled needs dates.
The test is `a_file_of_json_lines_with_no_dates_does_not_follow_a_recalls_end`. Its piped half was seen to fail without the fix.
