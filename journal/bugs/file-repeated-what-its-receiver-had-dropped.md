# A file repeated all that its receiver had dropped

**Found by** a model that tested b026280d.

**How it showed.** A site with no link sent one hold with `--after` the main site's frontier. The file had the main site's whole history again.

**Cause.** A frontier's samples of a chain stop at its plant's floor. The sender held none of them, so it sent that chain from its start.

**Fix.** If every branch's samples stop above the sender's tip, the file has only the sender's last shift or tick of that chain, as for a frontier with no samples. The receiver checks that it has what comes before.
Samples from the archive would be exact. But they take some tens of look-ups for each of 6,000 writers, and a revocation needs a frontier even while the archive is dead.

**Test.** `a_file_does_not_repeat_what_its_receiver_has_dropped`, in the runtime's `floor.rs`.

**Cost.** If that chain has forked below the floor, and only the sender has the shorter branch, `receive` reports a missing cause. A file with no `--after` then carries that branch.
