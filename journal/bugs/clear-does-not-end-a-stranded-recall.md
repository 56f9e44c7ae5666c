# A `clear` did not free a part from a stranded recall

**Found by** a tester, a model.

**How it showed.** The release got the same 503, which named the suffix that had just been cleared.

**Cause.** The deferred recall was looked up in the lane of recalls, where only that lane's own `clear` counted.

**Fix.** Each part that the release reads goes by its own.

**Test.** `a_deferred_recall_that_is_cleared_for_a_part_stops_only_the_others`.
