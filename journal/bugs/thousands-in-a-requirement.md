# Thousands in a requirement

The tester `clients`, a model, found it. `min. 1.200 N` was 1.2 in a plan with decimal commas.

**Cause.** Only bare numbers in columns of numbers showed the decimal mark.

**Fix.** Numbers with a unit, and those in limits in words, show it too. Other numbers in words do not, since `note 3.1` would
refuse a sound file.

**Test.** `readings::numbers_in_words_show_the_decimal_mark_too`.

**Cost and notes.** It costs nothing but any refusal that is named above.
