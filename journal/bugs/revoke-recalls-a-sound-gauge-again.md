# `revoke` recalled a sound gauge again

**Found by** a tester, a model.

**How it showed.** Two plants had ended one recall. Revoking one made an escape of a part that was measured after both ends.

**Cause.** Each untrusted end led to a new recall, whatever else had ended the old one.

**Fix.** If a trusted order ended it too, the new recall comes with that order's time as its end. If the trusted end was the earlier, nothing is
written.

**Test.** `a_recall_that_a_trusted_plant_also_ended_strikes_only_what_came_before_that_end`.

**Cost.** That end goes by dates. A plant that lacks the trusted end still recalls the gauge outright.

**What did not work.** Writing nothing passes the tester's script, but lets values count that only the untrusted end allowed.
