# A health check passed a log that it had found cut

A model found it as a developer, from a tester's lead. Another program cut an idle plant's log. `/health` gave 200, and the loss was reported only a minute later.

**Cause.** The check noted the cut for the next start, and left the restart to the next write.

**Fix.** The check now fails, and the node restarts at once. The test is `cases/disk/health_check_finds_a_cut_log.py`. The fix costs nothing.

Once a start has put the loss on record, `verify` lists it under "lost before" and exits 0. That is as meant, since the history that is left is sound. `backup` fails until the loss is accepted.
