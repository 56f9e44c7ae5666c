# A restored tablet counts a delivered photo as unsent

This bug is open.

**Found by** a tester, a model.

**How it shows.** A whole-history tablet is restored from a backup with an unsent photo, which its earlier life has since delivered. After a sync that succeeds, `unsent` is 1. The next sync clears it.

**Likely cause.** The earlier life's pack comes from the plant in that sync, and cites the photo. A pack does not show that the plant has its photos. Only the answer to an offer does, and that branch was not offered.

**Why it stays.** Taking the pack as proof could call a photo delivered that no plant has. No fix was tried.

**Test.** `cases/operator/restored_tablet_counts_a_fetched_photo.py`, which is expected to fail.
