# A ditto or a list became the name of one gauge

A model that tested the file readers found it. `as above`, `^` and `G-7 w/ 1042` were recorded whole, so the recall of G-7 missed them.

Dittos were a list of whole cells, and a bare number did not count as a code beside another code.

A ditto is now known by its words or marks, and `--blank-gauge` settles it. It also refuses the file in a serial, part number, characteristic or requirement. A number with no unit counts as a code. The tests of blank gauges and of lists in `tracing.rs` show it.

A gauge whose name has two numbers needs `--gauge-list one`.
