# A value that was added to a log after a void became a further sample

**Found by** a tester, a model, as a lead.

**How it showed.** The part stayed unmeasured, and loading the row by itself then saved nothing.

**Cause.** Repeats are numbered by their rows, and only a rework made that a question.

**Fix.** A voided value that nothing has replaced makes it one too.

**Test.** `a_value_that_is_added_to_a_log_after_a_void_may_replace_the_voided_one`.

**Cost.** Such a row needs a file of its own, or `--only-new`.
