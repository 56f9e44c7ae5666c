# A revocation file with no frontier lifts the refusal at a plant (open)

**Found by** a tester, a model. It is what [the fix for files with a frontier](revocation-file-lifts-a-refusal.md) left. The case fails at 1045e98 too.

**How it showed.** A tablet's revocation was written and never received, and the tablet worked on. A second device was revoked with `--last-seal none` and `--output`.
The same `revoke` with `--data` then only warned, and a released part read `escape`.

**Cause.** With no frontier, nothing shows the first tablet's later work. The decree is then sealed, and `unheard::check` never refuses a repeat.

**Fix.** None yet. To refuse a repeat too would leave no way on when each of two unused revocations has later work.

**Test.** `cases/operator/revocation_file_with_no_frontier_lifts_the_refusal.py`, which is marked as expected to fail.
