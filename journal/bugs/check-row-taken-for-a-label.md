# Check row taken for a label

The tester `clients`, a model, found it. The check `Heat Number,,X` vanished from results and from plans.

**Cause.** A row that began with a known label was a label unless it had a value or a verdict, and a cross under Reject counted as
neither.

**Fix.** Every column of findings makes a result. A row that fits the table and also reads as a label is refused.

**Test.** `sorting::a_check_with_the_name_of_a_label_is_a_row`.

**Cost and notes.** The first version still took `Serial Number,Yes,` for a label. Its own test showed that.
