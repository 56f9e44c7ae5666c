# An empty DFQ field shifted the samples

**Found by** a tester, a model.

**How it showed.** The second hole took the sample of a skipped first one, and answered its rework.

**Cause.** Empty fields, and values that only became flags, were dropped before repeats were numbered.

**Fix.** They keep their places. A filler, 256, has none.

**Test.** `a_place_with_no_result_keeps_its_sample`, and `releases::the_value_after_an_empty_dfq_field_does_not_answer_the_rework_of_the_one_that_was_left_out`.

**Cost.** Such a file has another key, and is known again by its results. An empty field with no serial, in a file of several pieces, is of none of them.
