# A large deferred file delayed the copying of a failure

**Found by** the tester `record`, a model.

**How it showed.** With 240 MB of photos deferred at one plant, a failure that it had saved reached no other plant for a minute, and another
released the part.

**Cause.** After each survey the plant did not look at its shelf for 1 s for each 4 MB that was stuck, photos included. Other plants were
told of new suffixes only after a survey, and never during an adoption.

**Fix.** Other plants are told at every look, also while a survey or an adoption is under way. A survey skips photos, and the next waits
only for as long as the last took.

**Test.** `what_is_stuck_is_copied_at_once_however_much_was_stuck_before`, in the simulator's `adopting.rs`.

**Cost.** Surveys may take up to half of one thread while what is stuck keeps changing. A plant still copies one batch at a time, so a small
suffix can wait behind the transfer of a large one.
