# A merged cell was lost in a second column of gauges

A model that tested the file readers found it. With both Gauge and Equipment, a part below a merged Equipment cell was released during the recall.

Only the first column remembered the row above, and any other gauge in the row silenced the question.

Each column now remembers its own. `a_value_with_no_gauge_below_one_with_a_gauge_needs_an_option` shows it.

A sheet whose rows fill either one column or the other needs `--blank-gauge none`.
