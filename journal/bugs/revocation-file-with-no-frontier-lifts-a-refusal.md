# A revocation file with no frontier lifts the refusal at a plant

**Found by** a tester, a model. It is what [the fix for files with a frontier](revocation-file-lifts-a-refusal.md) left. The case fails at 1045e98 too.

**How it showed.** A tablet's revocation was written and never received, and the tablet worked on. A second device was revoked with `--last-seal none` and `--output`.
The same `revoke` with `--data` then only warned, and a released part read `escape`.

**Cause.** With no frontier, nothing shows the first tablet's later work. The decree is then sealed, and `unheard::check` never refuses a repeat.

**Fix.** A repeat is refused like a first try, and so is a file at `receive`. That had seemed to leave no way on when each of two unused revocations has later work, since each
command handed over the whole chain. A command now hands over the chain only up to its own decree. So the first revocation carries no other, and the operator names the devices in turn,
with no new option. A file that a node wrote is never refused, since its decrees are in force there.

**Test.** `cases/revoking/revocation_file_with_no_frontier_lifts_the_refusal.py`.
