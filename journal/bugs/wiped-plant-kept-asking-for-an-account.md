# A wiped plant asked another for its account without end

**Found by** the simulator, as `beats` 919200154. A model traced it.

**How it showed.** Two plants passed a question and an account back and forth as fast as their link allowed.

**Cause.** A wiped plant tells the linked plants that its new disk stands for it, and takes no account from a plant that does not know that. A link that opened later
got no roster until the plant could name every plant. Each account on it was then thrown away, and asked for again at once.

**Fix.** After such an account the plant sends its roster before it asks again. After a second, it asks only every 2 s.

**Test.** `a_wiped_plant_that_cannot_start_does_not_keep_asking_one_that_it_meets_late`, in the simulator's `in_touch/restored.rs`.

**Cost.** None.
