# A void outlived its recall, and nothing could end it

**Found by** the tester `record`, a model.

**How it showed.** A plant was restored from before a recall, and a tablet brought back its void. No value of that gauge ever counted on the part
again.

**Cause.** Only recalls in `twinlaw/recalls` could be ended, and this one was in no lane but the part's.

**Fix.** A void in the lane `twinlaw/recalls` now begins or ends the recall that it names. A plant writes one there whenever a part's lane knows more
of a recall than that lane does, in its sweep and before a release. Tablets also hold that lane now, so they usually bring the lost order back
themselves.

**Test.** `a_void_that_has_outlived_its_recall_puts_it_back_so_that_it_can_be_ended`, in the laws' `recalls.rs`.

**Cost.** A plant that knows of no recall at all runs no sweep. If no tablet brings the recall, it comes back only at the next recall, or when that
part's release is ordered.
