# DFQ gauge not carried over

The tester `reports`, a model, found it. Only the first line of values had the gauge that it named.

**Cause.** Nothing was taken over from line to line.

**Fix.** A line takes over the time and gauge of its characteristic's value before.

**Test.** `tracing::a_line_of_values_takes_over_the_time_and_gauge_of_the_line_before`.

**Cost and notes.** The Q-DAS manual was not at hand. Of two public parsers, aqdef-reader takes over these fields, also from one
characteristic to the next, and aqdef-tools takes over none. So a gauge that would pass to another characteristic or to a keyed
value needs `--blank-gauge`.
