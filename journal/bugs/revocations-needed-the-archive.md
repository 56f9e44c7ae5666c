# Revocations needed the archive

A model that tested `f2223b22` found it. With the archives away, an old revocation stopped the release of a new part, and no stolen tablet could be revoked.

**Cause.** Both looked up a writer's adopted runs in every directory, and `revoke` also asked for each tablet's last witness.

**Fix.** A release looks only at revoked writers that have a run in its lanes. The cache on disk keeps all adopted runs, and `revoke` asks for no witness.

**Test.** `cold::a_release_of_a_new_part_needs_no_archive_after_an_old_revocation`, `cold::all_that_is_held_of_a_tablet_is_listed_with_no_archive`, `archiving::a_tablet_whose_shifts_were_dropped_is_revoked_while_the_archives_are_away`.

**Cost.** A few blocks of each directory stay in the cache.

**Later.** `revoke` now [refuses while an archive is away](../revoking-beside-archives.md), unless it is given `--last-seal`. That option still needs no archive.
