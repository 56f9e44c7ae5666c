# Old values that were saved anew answered a rework

The tester `t-files2`, a model, found this. Its script was lost, so the test was rebuilt from the script's name, and was seen to fail first. A spreadsheet writes `10` for `10.00`, or a title moves the rows, and the file was new.

`record` now refuses an undated value that would answer an open rework and repeats any result of that characteristic and sample, from any file or tablet. `old_values_answer_no_rework_however_they_come` shows it.
JSON Lines now cost a look at the trail of each measured part: 30,000 parts took 10 s in a debug build. A true second `PASS` then needs a date or `--again`. An old undated value that the tablet has never seen still answers, since nothing tells it from a new one.
