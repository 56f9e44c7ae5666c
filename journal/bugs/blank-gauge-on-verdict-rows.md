# A merged gauge cell was lost on go/no-go rows

A model that tested the file readers found it. A sheet named its plug gauge once for several parts, and the later parts were released during its recall.

Only a row with a number was asked about its empty gauge cell.

Now a verdict is asked too, unless its row names a check by eye, such as `Visual`. `a_value_with_no_gauge_below_one_with_a_gauge_needs_an_option` shows it.

More sheets need `--blank-gauge`. That test had demanded that a bare `OK` below a gauge loads, and now demands it of `Visual`.
