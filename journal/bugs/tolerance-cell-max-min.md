# Tolerance cell max min

The tester `clients`, a model, found it. Nominal 0.030 with Tolerance MAX gave no limit.

**Cause.** The joined text was thrown away for having no nominal, and only a tolerance with a digit could refuse.

**Fix.** MAX, MIN, REF and BASIC are read with the nominal. Any other word in place of a tolerance is refused.

**Test.** `readings::a_word_beside_a_nominal_is_read_with_it`.

**Cost and notes.** It costs nothing but any refusal that is named above.
