# An old copy of the folder took a received revocation for an unused one

**Found by** a tester, a model. It came with the check for unused revocations.

**How it showed.** A tablet was revoked with `--last-seal none`, and the plant has that revocation. A copy of the fleet's folder lacks one later decree.
With that copy, `revoke --id --frontier` of another device is refused, since "the plant has not received" the first revocation. Repeating the first one, as the message advises, does not help.

**Cause.** A frontier names only the root's last seal. The copy lacks that seal, so `unheard` finds none of its own seals held.

**Fix.** If the folder lacks a seal of the root that the frontier names, the command only names the other device. The first draft refused no file at all, which made [a worse bug](revocation-file-lifts-a-refusal.md).

**Test.** `cases/revoking/received_revocation_stops_an_old_folder.py`, which failed before.

**Cost.** With such a folder, an operator who overlooks the warning can put an unused revocation in force.
