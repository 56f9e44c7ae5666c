# The feed missed a withheld assembly

**Found by** a tester, a model, on the day that tablets began to withhold parts.

**How it showed.** A tablet withheld a released assembly, and showed one of its components. That component was put on hold. The feed never gave the assembly, even after the wait.

**Cause.** A cursor remembered its place only if a page had named a withheld part. A withheld assembly counts as not held, so the search above the component did not name it.

**Fix.** Any change during a wait makes the cursor remember its place.

**What failed.** That left out a cursor from a listing or from `now`, which skips what came earlier in the wait. Another tester found it. Such a cursor now goes back to the start once the wait is over.

**Test.** `cases/feed/feed_misses_a_withheld_assembly.py`, `feed_after_a_listing_misses_a_withheld_part.py` beside it, and `a_feed_that_starts_in_a_wait_gives_the_parts_that_were_withheld` in the simulator's `delivery/between_tablets.rs`.

**Cost.** The changes of a wait are given twice. A feed that starts in a wait gives every part once it is over.
