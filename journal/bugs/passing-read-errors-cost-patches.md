# Read errors that passed cost sound patches

A tester, a model, found it. A tablet was started while three reads in ten failed at random. It gave up as many as 13 of 200 flags, though no byte was lost.

**Cause.** A sector counted as lost after two failed reads, if either end of its file had answered once. Release 0.2.0-dev gave nothing up for a read error.

**Fix.** A sector is lost only after 16 more failed reads in a row, with an end of the file answering after each. If neither end does, the disk is failing, and the read is an error.
Other sectors of a page that has a lost one get one more read.

**Test.** `unreadable::tests::reads_that_fail_at_random_lose_no_sector`, and the script `passing_read_errors_cost_sound_patches`. That also passed once each with 15, 50, 70, 90 and 100% of the reads failing.

**Cost.** A page that is really lost takes about three times as many failed reads. On some disks each of those takes seconds.

**Later.** The tries did not wait, so a sector that failed for some milliseconds was lost. They now rest, from 1 ms up to 0.8 s, and five seconds in all
(`sectors_that_fail_for_four_seconds_are_not_lost`). A recovery reads one bad sector many times, so a file that has just lost one does not rest again for a minute.
If a stretch of a tablet's journal or log is given up all the same, the tablet goes on with a copy, and keeps the file itself as `unread-*` (`a_record_file_that_cannot_be_read_for_a_while_is_kept_as_it_was`).

An end could also answer from the system's cache while the disk read nothing, as another tester, a model, found. That has [its own file](cached-page-spoke-for-a-dead-disk.md).
