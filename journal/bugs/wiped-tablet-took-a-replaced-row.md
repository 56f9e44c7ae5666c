# A wiped tablet took a row that it had replaced

**Found by** a tester, a model.

**How it showed.** A timed row failed its plan, and was replaced by mistake. After a wipe, the tablet said that it had saved that row again. The row stayed withdrawn, and the part was released.

**Cause.** A tablet that lacked its loads took each timed row that it did not see fail. It had lost its plans too.

**Fix.** Until its sync, it refuses a load with no option if any new row is dated before the tablet came back. No plan or limit enters into that, so a stale plan and a file's looser limits are covered too.
`--only-new` still worked offline, until [a later fix](only-new-doubled-an-edited-row-after-a-wipe.md).

**Test.** `a_load_that_depends_on_nothing_lost_needs_no_sync`, and `cases/reloads/wiped_tablet_takes_a_failure_of_its_lost_plan.py`.

**Cost.** Before that sync, a growing timed log is refused.
