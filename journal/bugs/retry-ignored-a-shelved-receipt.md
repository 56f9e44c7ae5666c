# A retry ignored its receipt on the shelf

**Found by** a model that tested b026280d.

**How it showed.** A plant that had saved an accepted `dispose` rejected its retry.

**Cause.** Only the log was searched for the key.

**Fix.** The order waits for a deferred suffix that has its key, and then gets 503 `deferred`. A plain hold does not wait, since it is accepted anywhere.

**Test.** `a_retry_is_not_rejected_while_its_accepted_receipt_is_on_the_shelf`

**Cost.** A tick reads the deferred orders of its parts.
