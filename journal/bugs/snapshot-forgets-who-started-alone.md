# A snapshot makes a plant forget plants that were started alone

**Found by** a tester, a model.

**How it showed.** Two plants were added with `--start-alone` during a split, since they would otherwise have waited. A snapshot put back the one plant that then changed sides, and four plants of nine released over a hold that five had.

**Cause.** That option skips [the consent that outlasts a snapshot](snapshot-forgets-who-joined.md).

**Fix.** The option no longer makes a plant count. [Counting](../which-plants-count.md) needs every plant that counts, so the hold in this story is with a minority, and the new plants' status says so.

**Test.** `cases/members/snapshot_forgets_who_started_alone.py`. It demands that the new plants do not count. The release itself cannot be stopped.

**Cost.** None.
