# DFQ late shop fields dropped

The tester `reports`, a model, found it. `NOK` in K1862 to K1892 was dropped.

**Cause.** The list of remarks stopped at K1852, and the whole range K1000 to K1999 was harmless.

**Fix.** All ten are remarks, and are checked against their labels. The harmless keys are now listed, from the key table of
aqdef-tools, and are checked for a fail.

**Test.** `every_cell::each_k_field_is_heard_unless_it_is_listed` and
`tracing::every_gauge_time_and_remark_of_a_dfq_file_is_kept`.

**Cost and notes.** Trying every key found that K0020, K2002 and K2152 dropped `FAIL` too.
