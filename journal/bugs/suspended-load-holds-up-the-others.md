# A suspended load holds up all others (open)

**Found by** a tester, a model. It came with [a fix to loading a file again](reload-four-gaps.md).

**How it showed.** One `twinlaw record` was stopped by a signal. A file of one row for another part was still waiting after 20 s.

**Cause.** The wait for the lock on `api-token` has no limit.

**Fix.** None. The lock stays, since a row that counts twice is worse than a wait. The waiting command says that it waits. Resume or end the other one.

**Test.** `cases/clients/stopped_load_holds_up_every_other.py`, which is marked as expected to fail and is run by hand.
