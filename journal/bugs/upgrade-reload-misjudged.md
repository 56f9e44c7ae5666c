# A file that was loaded before was misjudged

The tester `t-files2`, a model, found this. Its script was lost, so the test was rebuilt from the script's name, and was seen to fail first. A file from which a release had dropped a row counted twice, and so did a log that had grown. One that a release had dated by its signature was called recorded.
A new failure was refused as old if its file had an old name, if only its limits had changed, or if it repeated one that had been disposed of.

A file was either all old or all new. Now its rows are compared, and only new rows and new failures are saved. That also let the test of `Result: FAIL` in `keys.rs` be strict again: the values count once under any name.
The tests are in `end_to_end/reloading.rs`. The one of the signature, in `keys.rs`, was not run without the fix.

A first version asked for the file's own key with an empty call, which uses the key up. Undated rows that a longer file of the same name repeats on the same lines are taken for old, with a warning.
That hid a failure which came again after its rework was answered from elsewhere, so such a row is saved anew.
