# `revoke` is refused for no cause beside plants with no `--archive`

**Found by** a model, as a tester of the fixes for [snapshots](revoke-trusts-restored-snapshots.md) and for [such plants](revoke-at-a-plant-with-no-archive.md), which brought it about.

**How it shows.** Three plants have archives and three have none. While one share is away, `revoke` says that enough plants have stopped, though none has.
And if the only plant with `--archive` is retired, the others refuse for good, though no era was made. `--last-seal` and `--allow-stale` are offered in both.

**Cause.** By the tester's reading, a plant that says no word on eras counts as restarted. And a plant that has left is forgotten only if another vouches for the archives.

**Fix.** [One rule](../revoking-beside-archives.md) replaced both pieces of reasoning. The first refusal is now right, and gives its true reason: a share is away.
A retired plant that never told of an era is forgotten.

**Tests.** The simulator's `each_archive_must_answer_the_census_itself` and `a_plant_that_tried_an_archive_is_no_reason_to_refuse_once_it_is_retired`.
