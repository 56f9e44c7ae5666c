# A file from before a sync makes an escape

This bug is open.

**Found by** a tester, a model. It came with the rule that a tablet goes by when it heard of a release's end.

**How it showed.** A released part was revised to wider limits and measured within them. The tablet then synced and loaded the dated file. The part read `escape`.

**Cause.** The value is dated before the tablet heard of the revision, so the plan of the release still binds it.

**Test.** `cases/laws/file_from_before_a_sync_makes_an_escape.py`.

**What ends it.** A `dispose` of the finding as `no-defect`, by someone who knows when the revision was made. The tablet's warning names the plan and that step:
see `a_value_that_only_the_released_plan_fails_says_how_its_escape_ends`.

**Why it is open.** These two leave the same bytes at the tablet and at the plant, and waiting brings no more:

1. The tablet syncs at 08:00. The plant revises at 09:00, a machine measures at 09:30, and the tablet syncs at 11:00. The part is sound.
2. The same, but the plant revises at 10:00, while its clock is an hour slow. The clock is put right before 11:00. The part was shipped bad.

**What was thought of.** The tablet could trust a receipt that is dated after its own last sync, or a plant whose clock agrees with its own at the sync. Both clear the second part.
A plant could say how long it has held each order, by its steady clock. That is sound until it restarts, but it needs a new field in each answer, and was not built.
