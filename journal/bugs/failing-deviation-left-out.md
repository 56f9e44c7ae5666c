# Failing deviation left out

The tester `orders`, a model, found it. A flatness of 0.30, given only as a deviation, was left out with a warning.

**Cause.** A deviation was checked only where there was a nominal.

**Fix.** With no nominal it is held to the width of the limits, and with no limits to the value. A deviation that is its row's
only result is refused.

**Test.** `readings::a_deviation_is_always_checked`.

**Cost and notes.** It costs nothing but any refusal that is named above.
