# A suspended load holds up all others

**Found by** a tester, a model. It came with [a fix to loading a file again](reload-four-gaps.md).

**How it showed.** One `twinlaw record` was stopped by a signal. A file of one row for another part was still waiting after 20 s.

**Cause.** The wait for the lock on `api-token` has no limit.

**Fix.** [Loading as one transaction](../loading-a-file-again.md). The command takes no lock.

**Test.** `loads_at_one_time_save_a_row_once` in `crates/runtime/tests/replica/loading`. No test suspends a command.
