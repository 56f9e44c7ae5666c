# Serial date undoes a recall

The tester `orders`, a model, found it. The date `46353` was dropped, and the value was dated at its loading.

**Cause.** Text that was no date meant the present.

**Fix.** It refuses the file. The count is not converted, since spreadsheets start it in 1900 or in 1904.

**Test.** `a_time_that_is_unreadable_ambiguous_or_yet_to_come_is_refused`.

**Cost and notes.** It costs nothing but any refusal that is named above.
