# A shift was called stranded while its cause was on the same shelf

The simulator found it, once its seeds stranded ticks under tablets. A plant called a tablet's shift stranded, and the tablet's sync succeeded, though the shift was not readable yet and needed no operator.

**Cause.** A deferred tick counts as stuck only after 20 s if its writer is in reach, and a survey sees only what is stuck. Nothing was called gone while an unsurveyed suffix had the writer to whom the lack was put down.
But a missing entry is put down to whoever built on it, which was the tablet, and the entry was in a plant's tick.

**Fix.** A missing entry is not called gone while an unsurveyed tick on the shelf writes to its part.

**Test.** `stranded::a_shift_is_not_called_stranded_while_its_cause_is_in_a_tick_that_has_just_been_shelved`.

**Cost.** Such a conclusion waits until that tick is admitted or surveyed.

**What is left.** An entry in another tablet's unsurveyed shift is not waited for. That takes a second, and tablets that keep sending such shifts could hold up the conclusion for good.
