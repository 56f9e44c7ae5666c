# A restored tablet counted a delivered photo as unsent

**Found by** a tester, a model.

**How it showed.** A whole-history tablet was restored from a backup with an unsent photo, which its earlier life had since delivered. After a sync that succeeded, `unsent` was 1. The next sync cleared it.

**Cause.** The earlier life's pack came from the plant in that sync, and cited the photo. A pack does not show that the plant has its photos. Only the answer to an offer does, and that branch had not been offered.

**Fix.** The tablet offers such a tip back, and its sync waits for the answer. That costs one round trip, once after a restore. Taking the pack as proof could have called a photo delivered that no plant has.

**Test.** `cases/backups/restored_tablet_counts_a_fetched_photo.py`.
