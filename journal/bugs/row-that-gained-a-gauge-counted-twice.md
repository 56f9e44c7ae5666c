# An untimed row that gained a gauge counted twice

**Who found it.** A model that tested the readers.

**How it showed.** b026280d loaded a row with the gauge `1042.0`, which is now recorded under `1042` too. After a wipe and a sync, `--only-new` saved the row again.

**Cause.** With no memo of its text, an untimed row was known again only if it had gained nothing but fields.

**Fix.** A row that gains gauges or limits also refuses its file, and asks for `--replace`. Skipping it would leave the value out of the new gauge's recall.

**Test.** `an_untimed_row_that_gains_a_gauge_or_a_limit_is_not_new`.

**Cost.** That refusal.
