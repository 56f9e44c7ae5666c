# Deviation with a unit not checked

The tester `clients`, a model, found it. 0.3 under `Deviation (mm)` passed a tolerance of 0.1.

**Cause.** The check was skipped unless another heading had the same unit.

**Fix.** A deviation is checked, or refuses the file for being no number or in another unit.

**Test.** `readings::a_deviation_is_always_checked`.

**Cost and notes.** A column of deviations in µm or percent now needs `--ignore`.
