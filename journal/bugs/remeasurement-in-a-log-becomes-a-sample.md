# A remeasurement in a log became a further sample

**Found by** a tester, a model, as a lead.

**How it showed.** A passing row that was added below a reworked failure became sample 2, and the rework stayed open with no word of why.

**Cause.** Repeats with no sample are numbered in the file's order. The row may as well be of a second hole, so it cannot simply answer the rework.

**Fix.** The file is refused, and the refusal says how to record either meaning.

**Test.** `a_value_that_is_added_to_a_log_after_a_rework_may_be_its_answer_or_a_further_sample`.

**Cost.** The log's other passing rows wait until that is settled.
