# DFQ dated values revived

The tester `reports`, a model, found it. Times in an earlier line, K1204 or K2411 were dropped, so old values counted after a
recall.

**Cause.** Only a value's own K0004 was read.

**Fix.** A value takes the time of the line before, or else of its characteristic, or else of its part.

**Test.** `tracing::every_gauge_time_and_remark_of_a_dfq_file_is_kept`.

**Cost and notes.** It costs nothing but any refusal that is named above.
