# Form 3 hides what is unmeasured

The tester `clients`, a model, found it. Form 3 said `pass` for a line with limits that had only a verdict, and for a thread with an
open failure on another hole. Its extremes also included values from before a rework.

**Cause.** A row was called unmeasured only if it had no measurement at all. Results showed the last verdict, or the reading's
extremes.

**Fix.** A required line with limits and no value says `NOT MEASURED`. A fail stands in Results until its rework is answered, and
then it and its sample's earlier values are left out.

**Test.** `form3::a_pass_hides_neither_a_missing_value_nor_a_failure_of_another_sample` and
`a_rework_takes_only_its_own_sample_out_of_the_results`. One old test demanded the value from before the rework, and was changed.

**Cost and notes.** Where a characteristic has voided or corrected values, the extremes are still the reading's, which are wider. The
table would otherwise have to judge again which values count.
