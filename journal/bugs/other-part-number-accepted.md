# Other part number accepted

The tester `clients`, a model, found it. A file of 4821-1 passed for 4821-12, and `plan` compared nothing.

**Cause.** The test was for a substring, and `plan` had none.

**Fix.** The number must be the whole of its place in the name. `plan` makes the same test, and has `--rename`.

**Test.** `tracing::a_file_of_another_part_number_is_refused`.

**Cost and notes.** It costs nothing but any refusal that is named above.
