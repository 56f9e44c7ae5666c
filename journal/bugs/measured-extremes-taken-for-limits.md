# Measured extremes taken for limits

The tester `known`, a model, found it. A measured 10.31 under Max became a limit.

**Cause.** Min and Max before the value were taken for limits, by their position alone.

**Fix.** With results and no other limits they are refused, wherever they stand, until `--column` says which they are.

**Test.** `readings::a_bare_min_and_max_are_neither_taken_for_limits_nor_for_values`.

**Cost and notes.** The common sheet `Char,Min,Max,Actual` now needs two options. Nothing in it shows which is meant. One old test
demanded the guess, and was replaced.
