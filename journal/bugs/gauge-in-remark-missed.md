# A gauge in a remark was missed

The tester `t-files2`, a model, found this. Its script was lost, so the test was rebuilt from the script's name, and was seen to fail first. `used G-7` was dropped, and so a recall of G-7 missed the part. So did a note about a whole part whose gauge only one row had, and a gauge cell `Mic G-7`.

A remark that names a gauge is understood only if that is recorded for each value that it is about. More forms refuse the file, in names too. `Mic G-7` is recorded both whole and as `G-7`, which doubles such values.
A device's serial number of `N/A` is no gauge. `a_gauge_in_any_text_is_recorded_or_heard` shows it.
