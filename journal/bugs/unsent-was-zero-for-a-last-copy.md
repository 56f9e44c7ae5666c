# A tablet said `unsent: 0` of a last copy

**Found by** a model that tested `b026280d`.

**How it showed.** It did so when it was killed just after it took a photo whose patch it had, when it carried a photo for a pack in its log, when only a revoked plant had a photo, and when two revoked plants had a shift. It also counted a repeated call's photo for no part, and a plant's branch of a forked chain as unsent.

**Cause.** Marks were lowered in memory and saved later. They named only the last plant that had answered, and `safe` named none. A shelved pack whose seal was in the log was skipped with its photos.

**Fix.** The marks say how much of the log and the shelf they have taken into account, and a start doubts the photos of anything beyond that. Each chain keeps every plant that its marks rest on, until one plant has answered for all of them. If any of those is revoked, or later cannot say that it has a marked tip, only the latest other plant's word stays.

Saving the marks before each commit would have cost a sync of the disk for each photo.

**Test.** The simulator's `delivery::photos`, `delivery::revoked` and `budgets::trust`.

**Cost.** After such a kill or revocation, `unsent` may count delivered things until the next sync.

A tester, a model, found that the marks of `b026280d` were read as if they named every plant. They now also rest on an unknown plant, so any plant's revocation voids them.
