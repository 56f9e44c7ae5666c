# QIF gauges and times outside the results were dropped

**Found by** a tester, a model.

**How it showed.** A recall missed a gauge that was named in a device's description or attribute, or only in the plan. Points from before a recall gave a value that counted.

**Cause.** Only the results' own file, a device's name and serial number, and the stamps of measurements and features were read.

**Fix.** The plan's devices stand in if the results list none. A further code of a device refuses the file, and the attributes of `PreInspectionTraceability` are checked as others are. A set of points dates the values that rest on it.

**Test.** `recalls::a_gauge_that_qif_names_outside_its_results_is_refused_or_recalled` and `recalls::a_qif_value_is_as_old_as_its_points`.

**Cost.** A value that names no set of points takes the time of its inspection's earliest set.
