# An old copy of the folder takes a received revocation for an unused one (open)

**Found by** a tester, a model. It came with the check for unused revocations.

**How it shows.** A tablet was revoked with `--last-seal none`, and the plant has that revocation. A copy of the fleet's folder lacks one later decree.
With that copy, `revoke --id --frontier` of another device is refused, since "the plant has not received" the first revocation. Repeating the first one, as the message advises, does not help.

**Cause.** A frontier names only the root's last seal. The copy lacks that seal, so `unheard` finds none of its own seals held.

**What is left to do.** Use the newest folder, or revoke with `--data`, which needs the root key at a plant.

**Test.** `cases/operator/received_revocation_stops_an_old_folder.py` is marked for the bug.
