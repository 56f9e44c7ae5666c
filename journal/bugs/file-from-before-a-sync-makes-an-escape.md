# A file from before a sync makes an escape

This bug is open.

**Found by** a tester, a model. It came with the rule that a tablet goes by when it heard of a release's end.

**How it showed.** A released part was revised to wider limits and measured within them. The tablet then synced and loaded the dated file. The part read `escape`.

**Cause.** The value is dated before the tablet heard of the revision, so the plan of the release still binds it.

**Test.** `cases/laws/file_from_before_a_sync_makes_an_escape.py`.

**Why it is open.** The tablet sees the same when the value is old and the plant's clock is slow. Trusting the plant's time would clear a real escape.
