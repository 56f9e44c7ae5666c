# A copy of one archive passed for the other

**Found by** a model, as developer, from a tester's lead.

**How it showed.** The only share with a hold was not mounted, and its mount point was filled with `cp -a` from the share that lagged. A rebuilt plant read the part as `in-work`, and `backup` passed.

**Cause.** Two places with one id counted as one copy, but as two that had answered.

**Fix.** Such a place counts as a stand-in does. The plant stays in doubt, and `archive list` and `archive export` fail, until the share is mounted or is left out.

**Test.** `cases/archive/copy_of_a_lagging_archive_passes_for_its_twin.py`.

**Cost.** The same wait met a rebuilt plant if two `--archive` options named one folder, until [a later fix](second-path-keeps-a-rebuilt-plant-in-doubt.md).
