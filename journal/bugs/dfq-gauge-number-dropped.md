# DFQ gauge number dropped

The tester `reports`, a model, found it. A gauge in K2415, K2405 or K1208 was dropped.

**Cause.** They lay in ranges that were harmless as a whole.

**Fix.** They are gauges. Fields of masters and of other devices now refuse the file.

**Test.** `tracing::every_gauge_time_and_remark_of_a_dfq_file_is_kept`.

**Cost and notes.** It costs nothing but any refusal that is named above.
