# A forbidden size became the limit

**Who found it.** A model that tested b026280d. Another found more of the kind in the first fix.

**How it showed.** `No pores ≥ 0.5 mm` passed a pore of 0.9 mm.

**Cause.** Any words with no number could stand around a limit.

**Fix.** Each word and sign must be on a list of those that leave limits as they are.

**Test.** `accounted.rs` in the tests of `twinlaw-files`.

**Cost.** An unlisted noun needs `--ignore` once for each load. See [the counts](../nothing-dropped.md#new-refusals).
