# One start with a slow clock made a tablet's orders seem older for good

**Found by** a tester, a model.

**How it showed.** A plant with a slow clock voided a gauge. The tablet heard of that, started once with its clock a day behind, and was set right. A file from before the void then counted, and the part was released.

**Cause.** When its clock went back, a tablet took the earlier notes to be from a fast clock, and replaced them.

**Fix.** It keeps both times. The first counts unless it is still to come.

**Test.** `a_tablets_clock_that_was_wrong_for_a_while_brings_back_no_old_file_and_voids_no_new_one`, in the runtime's `gauges.rs`.

**Cost.** If the clock really was fast, the first time counts again once it has come. A file that is dated before it and loaded after it is then taken for an old one, with a warning.

**Left.** An order that comes while both clocks are slow is noted too early. Nothing shows that.
