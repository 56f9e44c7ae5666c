# An event that said `after-rework` was refused as undated

**Found by** a fixer, a model, by reading.

**How it showed.** A value on standard input with a gauge and `"at":"after-rework"` was refused if it repeated a result.

**Cause.** `record` gives that time to events with a gauge and no `at`, and could not tell them from those that had it.

**Fix.** It remembers which lines it marked.

**Test.** `a_line_that_says_it_is_after_the_rework_needs_no_date`.

**Cost.** None.
