# Tolerance in a smaller unit

The tester `clients`, a model, found it. `45° ±30′` was read as 15 to 75, and `25 ±50 µm` as -25 to 75.

**Cause.** Only the plain apostrophe was known, and a small unit was doubted only by counting decimals.

**Fix.** A tolerance is unreadable if a prime follows it, if it alone has a small unit, or if an unknown word follows it where the
nominal has a unit or is no larger.

**Test.** `readings::a_tolerance_that_may_be_in_a_smaller_unit_is_refused`.

**Cost and notes.** A coating of `25 ±5 µm` must now be written `25 µm ±5 µm`.
