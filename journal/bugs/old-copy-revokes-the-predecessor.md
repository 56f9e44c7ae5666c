# An old copy of the root's folder revoked a device's predecessor

**Found by** a tester, a model.

**How it showed.** A replacement tablet had synced and recorded nothing. `revoke` by name said that it was revoked, and it went on syncing.

**Cause.** An enrolment came into history only with its writer's first seal.

**Fix.** A plant puts the enrolment of a tablet that links into its next tick, and ticks at once if the name is known or a revocation asks. A frontier
names such tablets. `revoke` then wants `--id`.

**Test.** `cases/revoking/old_copy_revokes_the_predecessor.py`.

**Cost.** About 300 bytes for each tablet. A device that has never linked to a plant is known only to the folder that enrolled it.
