# A merged gauge cell was taken for none

The tester `t-files2`, a model, found this. Its script was lost, so the test was rebuilt from the script's name, and was seen to fail first. An empty cell below a gauge needed no option under a heading of tooling, or where any word of the row, as in `Depth of marking`, suggested a check by eye.

The first exception is gone, and the second needs a whole cell such as `Visual`. An empty date likewise cannot be later than the one above. `a_merged_gauge_cell_is_never_taken_for_none` shows it.
A first article form with empty tooling below a filled one now needs `--blank-gauge none`.
