# Bonus widens a size

The tester `clients`, a model, found it. `Ø10.1 MAX` with a bonus of 0.2 got the limit 10.3.

**Cause.** Any upper limit with no nominal counted as a zone.

**Fix.** A bonus widens only a zone that the row names or that starts at 0. Elsewhere it refuses a value that it would decide.

**Test.** `readings::a_bonus_widens_only_a_zone`.

**Cost and notes.** It costs nothing but any refusal that is named above.
