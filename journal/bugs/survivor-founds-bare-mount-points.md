# A survivor founds bare mount points, and revokes

This is open.

**Found by** a model, as a tester of [the earlier fix](revoke-at-a-plant-with-no-archive.md).

**How it shows.** A survivor with no `--archive` refuses `revoke`, and is started with the archives as it advises. Their shares are not mounted yet, and `revoke` passes. Once they are, a released part reads `escape`.

**Cause.** The plant founds new archives in the mount points, and counts those as heard. By the tester's reading, a founding ignores the note of plants with archives, and then erases it.

**Fix.** None was tried. A plant with that note could found nothing unless one of those plants says that there is no era.

**Test.** `cases/archive/survivor_founds_bare_mount_points_and_revokes.py` is expected to fail.
