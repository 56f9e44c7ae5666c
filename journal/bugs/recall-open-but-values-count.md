# A recall was open, and its gauge's values counted

**Found by** the tester `record`, a model.

**How it showed.** A plant was restored from before a recall's end, and a tablet brought back the void that gave the end to one part. The plant listed
the recall as open, and released the part on a new value of that gauge.

**Cause.** Recalls were copied only from their own lane into parts' lanes, so the two could disagree for good.

**Fix.** A void in the lane `twinlaw/recalls` now begins or ends the recall that it names. A plant writes one there whenever a part's lane knows more
of a recall than that lane does, in its sweep and before a release. Tablets also hold that lane now, so they usually bring the lost order back
themselves. The end was acknowledged, so it is the listing that is put right.

**Test.** `a_void_that_has_outlived_the_end_of_its_recall_puts_that_back`, in the laws' `recalls.rs`.

**Cost.** A plant that gets a void before its recall writes one needless order.

**What did not work.** Opening the part's lane again was given up on paper. A plant cannot tell a lost end from a late one, so two plants could open
and close a lane in turn.
