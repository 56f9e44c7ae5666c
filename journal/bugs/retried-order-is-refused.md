# An order that an earlier release had accepted was refused at its retry

**Found by** a tester, a model.

**How it showed.** Release e3b2326 accepted an order that ended a recall and released a part. After the upgrade its retry got 400, though it had taken effect.
So did an `end-recall` with a long text, and an order whose key is now kept for plants.

**Cause.** The new refusals came before the key was looked up.

**Fix.** Such an order is refused only if the plant has no receipt of that very order. Otherwise it gets that receipt, as any retry does.

**Test.** `an_order_that_is_refused_now_may_be_retried_if_it_has_a_receipt`. `cases/upgrade/retried_order_is_refused.py` uses the earlier release.

**Cost.** One look-up for each such refusal. A plant that has yet to get the receipt from another still refuses.
