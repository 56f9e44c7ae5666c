# A file from before a sync made an escape

**Found by** a tester, a model. It came with the rule that a tablet goes by when it heard of a release's end.

**How it showed.** A released part was revised to wider limits and measured within them. The tablet then synced and loaded the dated file. The part read `escape`.

**Cause.** The value is dated before the tablet heard of the revision, so the plan of the release still binds it.

**Fix.** A plant tells the tablet [how long it has held the order](../ages-of-orders.md). If a restart has taken that age, the part reads `contested`.

**Test.** `cases/laws/file_from_before_a_sync_makes_an_escape.py`, and the simulator's `ages.rs`.

**Why nothing less would do.** Without the age, these two leave the same bytes at the tablet and at the plant, and waiting brings no more:

1. The tablet syncs at 08:00. The plant revises at 09:00, a machine measures at 09:30, and the tablet syncs at 11:00. The part is sound.
2. The same, but the plant revises at 10:00, while its clock is an hour slow. The clock is put right before 11:00. The part was shipped bad.

**What was thought of.** The tablet could trust a receipt that is dated after its own last sync, or a plant whose clock agrees with its own at the sync. Both clear the second part.
