# Offsets taken for limits

The tester `reports`, a model, found it. 0.050 and -0.050 under Upper Limit and Lower Limit were limits for a nominal of 0.100.

**Cause.** Offsets were suspected only where the upper limit was missing.

**Fix.** Limits are refused if they exclude the nominal by over a tenth of it, or reach below 0 without being centred on it. A fit
such as g6 lies closer, and loads.

**Test.** `readings::limits_that_may_be_offsets_are_refused`.

**Cost and notes.** It costs nothing but any refusal that is named above.
