# Holds waited for an order that was known to be too large

**Found by** a model that tested `b026280d`.

**How it showed.** One order released a chain of 20,000 assemblies, and got 413. A hold waited up to 3.8 s, and the manual lacked that limit.

**Cause.** The trial run beside the ticks found that the order read too many parts. Its result was dropped, and the tick found the same again.

**Fix.** The tick takes the trial's refusal, unless the order has a receipt already.

**Test.** `an_order_that_its_trial_found_too_large_is_not_judged_again_while_others_wait`, in the runtime's `ticks.rs`.

**Cost.** None. An order just within the limit, such as the release of 1,400 nested assemblies, still makes a hold wait 3.9 s on a loaded machine. Its receipts name a million lanes.
