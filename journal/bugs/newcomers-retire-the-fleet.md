# Two sides that met through newcomers retired each other

**Found by** the tester `trec`, a model.

**How it showed.** A site and the fleet had retired each other, and each had gained a plant. Those two met, and the fleet's counted only the site and released over a hold.

**Cause.** Sides were taken to have been apart only if one of the two plants had retired the other.

**Fix.** They have also been apart if each roster has news for the other.

**Test.** `in_touch::counting::two_sides_that_meet_through_newcomers_do_not_retire_each_other`.

**Cost.** None of its own.
