# A snapshot makes a plant forget plants that were started alone (open)

**Found by** a tester, a model.

**How it showed.** Two plants were added with `--start-alone` during a split, since they would otherwise have waited. A snapshot put back the one plant that then changed sides, and four plants of nine released over a hold that five had.

**Cause.** That option skips [the consent that outlasts a snapshot](snapshot-forgets-who-joined.md).

**Fix.** None is possible short of ignoring the option. The four have the same bytes as a majority of seven that nobody has joined, which must release. The status now names this risk where it offers the option.

**Test.** `cases/starts/snapshot_forgets_who_started_alone.py`, which is marked as expected to fail.

**Cost.** None.
