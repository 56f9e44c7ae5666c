# A fleet's only recall was not put back

**Found by** the tester `t-record`, a model.

**How it showed.** A restore took the recall, and a void of it came back by adoption. Other parts' values by that gauge still counted.

**Cause.** The sweep did not run while the lane of recalls was empty, and its first step began at the end of the log.

**Fix.** Before a plant first commits a recall's void, it notes that place in the log, and the sweep starts there.

**Test.** `the_only_recall_is_put_back_from_a_void_that_outlived_it_also_after_a_crash`.

**Cost.** A new plant skims its log from the first such void on.
