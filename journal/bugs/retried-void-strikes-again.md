# A retried void struck good values

**Found by** the tester `t-record`, a model.

**How it showed.** A gauge's `void` and an `end-recall` were sent again to the other side of a split. Values that had followed the first receipts
became void.

**Cause.** The cut-off was the time of an effect's latest copy.

**Fix.** Under laws 3 it is that of the earliest copy, and of a recall's earliest end. A value must have seen the void or the end in any case.

**Test.** `a_retry_of_a_void_or_of_an_end_strikes_no_value_that_followed_its_first_receipt`, in the laws' `recalls.rs`.

**Cost.** None.
