# A refused file stopped no part that its tablet did not know

**Who found it.** The model that built the flags for refused files.

**How it showed.** A tablet that neither held nor followed a part refused a file in which that part failed. The part was released.

**Cause.** Only known names got a flag, so that a forgotten `--part` would make no stray parts.

**Fix.** Each name that a load would use gets its flag. A serial that may be a list still must be known, since its flag would make the next load accept it.

**Test.** `a_part_that_the_tablet_does_not_know_is_stopped_too`. `nothing_is_flagged_where_the_part_or_the_failure_is_in_doubt` demanded the bug for `S9`, and now has `S8/S9` there.

**Cost.** With a wrong `--part`, a stray part keeps a flag until someone disposes of it. An old file that is refused at a tablet which lacks its part makes that part an escape until the file is loaded.

A value that only its plan fails [has a fix of its own](refused-value-met-no-plan.md).
