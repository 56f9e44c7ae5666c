# A retired plant returned to a minority

The tester `t-starts`, a model, found it. A retired plant that had kept running linked to one cut-off plant of three. They were then two of four, and released over a hold of the other two.

**Cause.** A plant that returned counted at once, though the other side could not know of it.

**Fix.** While a plant is new, being in touch also takes half of the plants that counted without it (`touch/quorum.rs`). A returned plant is new, to itself too, until that half has been heard since.

**Test.** `in_touch::counting::a_plant_that_returns_to_a_minority_makes_no_half_of_it`.

**Cost.** A return ends no wait for touch by itself.

**What else was tried.** The return is not saved, since a restart has to hear other plants in any case. A return to one half of an even split is still taken in by that half.
