# A restored or upgraded tablet called an old release current

**Found by** a model that tested [the rule for stale parts](../what-a-tablet-shows.md).

**How it showed.** A tablet that had shown a hold was restored, and showed `released` with `stale: false`. So did an upgraded one that only another tablet had served.

**Cause.** A backup copied what had been served, and a missing file meant that all had.

**Fix.** A backup has no part served, and neither has a folder with no such file. Another model then put back a plain copy of the folder, so a start that notices a copy forgets what was served. A disk snapshot leaves no sign.

**Test.** `showing::a_restored_or_upgraded_tablet_calls_no_part_current` in the simulator, and `cases/tablets/copied_back_tablet_calls_an_old_release_current.py`.

**Cost.** The first sync of a list writes a small file where it removed one. That is beside the sync, which does not wait for it.
