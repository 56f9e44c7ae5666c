# Plan reads thread as range

The tester `clients`, a model, found it. `#10-32 UNF` became the limits 10 to 32, and BASIC under Tolerance left a line required.

**Cause.** Ranges were tried before threads, and a tolerance was not read with its nominal.

**Fix.** Numbers before a thread's series are no limits, and BASIC and REF are read with the nominal.

**Test.** `readings::a_thread_is_no_range` and `a_word_beside_a_nominal_is_read_with_it`.

**Cost and notes.** It costs nothing but any refusal that is named above.
