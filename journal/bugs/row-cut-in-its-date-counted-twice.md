# A row that was cut inside its date counted twice

**Who found it.** A model that tested the clients.

**How it showed.** A log was loaded while its last line ended in `2026-03-1`, and again when that read `2026-03-12 10:00:05`. Both loads saved the value.

**Cause.** The whole row was dated long after the cut one, so it passed for a retest.

**Fix.** A row in a loaded text refuses its file if that load gave another value from the same line. `--replace` settles it.

**Test.** `a_row_that_was_cut_inside_its_date_is_not_its_own_retest`.

**Cost.** That refusal.

A log that has also dropped a row [has a rule of its own](cut-row-counted-twice-in-a-rolling-log.md).
