# A tablet's listing missed a part while a sync ran

**Found by** the tester `clients`, a model.

**How it showed.** A listing by gauge or tag left out a part whose patch had been acknowledged before it.

**Cause.** The sync sealed the patch after the listing had begun. Its row then had the term twice, and kept the sealed position, which was after the
listing's end.

**Fix.** A row keeps the earliest position of each term.

**Test.** `a_run_that_is_sealed_during_a_listing_still_counts_as_unsealed`, in `recall/row.rs`.

**Cost.** None.
