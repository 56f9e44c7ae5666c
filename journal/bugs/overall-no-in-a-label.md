# Overall no in a label

The tester `clients`, a model, found it. `Inspection passed: No` gave no flag and no refusal.

**Cause.** One harmless word made a whole label harmless.

**Fix.** A label is harmless only by its exact name, and its value is still checked for a fail. A title may have no code, date or
denial.

**Test.** `sorting::a_label_is_harmless_only_by_its_whole_name` and `every_cell`.

**Cost and notes.** Labels that used to pass now need `--ignore`, and so does a title that a comma splits in two.
