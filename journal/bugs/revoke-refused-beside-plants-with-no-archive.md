# `revoke` is refused for no cause beside plants with no `--archive`

This is open.

**Found by** a model, as a tester of the fixes for [snapshots](revoke-trusts-restored-snapshots.md) and for [such plants](revoke-at-a-plant-with-no-archive.md), which brought it about.

**How it shows.** Three plants have archives and three have none. While one share is away, `revoke` says that enough plants have stopped, though none has.
And if the only plant with `--archive` is retired, the others refuse for good, though no era was made. `--last-seal` and `--allow-stale` are offered in both.

**Cause.** By the tester's reading, a plant that says no word on eras counts as restarted. And a plant that has left is forgotten only if another vouches for the archives.

**Fix.** None was tried.

**Tests.** `revoke_counts_plants_with_no_archive_as_restarted.py` and `retired_plant_that_tried_an_archive_bars_revoke_for_good.py` in `cases/archive` are expected to fail.
The second shows the bug only if the others have heard that plant before it stops.
