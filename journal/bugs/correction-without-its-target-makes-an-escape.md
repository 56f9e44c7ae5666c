# A correction of a value that its tablet did not hold made an escape

**Found by** a tester, a model, as a lead.

**How it showed.** A value was measured under a looser plan, after a release had ended. Another tablet corrected it within that plan, and the part became an escape.

**Cause.** The tablet could not know what the target saw, so it left the release out.

**Fix.** Under laws 3 a fix goes by its target for that.

**Test.** `a_correction_is_bound_as_its_target_is_whether_or_not_its_writer_holds_that`, and the model.

**Cost.** A failing fix that was written under laws 2, of a value from before a release's end, now makes an escape.
