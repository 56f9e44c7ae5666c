# A revocation file lifts the refusal at a plant

**Found by** a tester, a model. It came with [the fix for old copies of the folder](old-folder-takes-a-revocation-for-unheard.md).

**How it showed.** A tablet worked on after a revocation that nobody received. `revoke --output` of a second device only warned, although its frontier showed that work.
The same `revoke` with `--data` was then not refused, and a released part read `escape`. Receiving the file does the same.

**Cause.** `unheard::check` refuses no file. The decree is then sealed, so at a plant it counts as a repeat.

**Fix.** A file is refused too, unless the frontier names a seal of the root that the folder lacks.

**Test.** `cases/revoking/revocation_file_lifts_the_refusal_at_a_plant.py`, which failed before.

**Cost.** After `revoke --output --last-seal`, a second device can be revoked only with a frontier from after the first file was received.
