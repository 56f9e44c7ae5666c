# One failed read left a plan out of an era's terms

The store's test `a_store_with_a_floor_agrees_with_one_that_drops_nothing` found it: an era that was written under faults differed from the one without.

**Cause.** A lost plan must not stop all later eras, and the writer took any error for such a loss.

**Fix.** A plan counts as lost only if four tries fail, and the last finds no sound copy. Any other error fails the era, which is tried again.

**Cost.** None.
