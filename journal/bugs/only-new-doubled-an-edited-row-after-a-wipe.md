# `--only-new` doubled an edited row after a wipe

**Found by** a tester, a model.

**How it showed.** A timed log's head changed, and a wiped tablet loaded the log with `--only-new` before its sync. Each old row counted twice. With no wipe, the load was refused.

**Cause.** The tablet took the option as the user's word that each row is either new or equal to a recorded one. A row with another label is neither, and only the lost loads show that.

**Fix.** Until its sync, the tablet refuses each row that it does not hold and that is dated before it came back, with `--only-new` too.

**Test.** `a_timed_row_with_another_label_is_not_doubled_after_a_wipe`. Two tests of `--replace` across a wipe had relied on that load. They now give the earlier loads to a carrier, and expect what they did before.

**Cost.** Before that sync, a growing timed log can be loaded only if its old rows are cut off. Its failures still stop their parts.
