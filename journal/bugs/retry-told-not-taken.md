# A retry was told that it was not taken

The tester `orders`, a model, found it. At a cut-off plant, the retry of a lift with `min_copies` was told "the order was not taken", though the lift had taken effect.

**Cause.** The copies in reach were checked as the order came, before its key was looked up.

**Fix.** The tick checks them, after the key. The other refusals no longer say that the order has no receipt, which a plant cannot know of other plants, but that this plant has not decided it.

**Test.** `lines::a_retry_that_cannot_get_its_copies_is_told_of_its_receipt`.

**Cost.** That refusal comes a tick later.
