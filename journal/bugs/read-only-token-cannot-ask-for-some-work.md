# A read-only token could not ask for some of the work

**Found by** a model that tested `b026280d`.

**How it showed.** `POST /v1/work` got 403, though it only reads.

**Cause.** It was missing from the list of posted reads.

**Fix.** It is on that list, and so also gets the checks of a read.

**Test.** `access::a_token_that_can_read_may_ask_for_some_of_the_work`.

**Cost.** None.
