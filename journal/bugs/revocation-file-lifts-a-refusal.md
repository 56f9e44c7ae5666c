# A revocation file lifts the refusal at a plant (open)

**Found by** a tester, a model. It came with [the fix for old copies of the folder](old-folder-takes-a-revocation-for-unheard.md).

**How it showed.** A tablet worked on after a revocation that nobody received. `revoke --output` of a second device only warned, although its frontier showed that work.
The same `revoke` with `--data` was then not refused, and a released part read `escape`. Receiving the file does the same.

**Cause.** `unheard::check` refuses no file. The decree is then sealed, so at a plant it counts as a repeat.

**Fix.** None yet. It could refuse a file if the folder has the root's seal that the frontier names.

**Test.** `cases/operator/revocation_file_lifts_the_refusal_at_a_plant.py`, which is marked as expected to fail.
