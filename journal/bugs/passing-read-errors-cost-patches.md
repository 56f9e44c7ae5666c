# Read errors that passed cost sound patches

A tester, a model, found it. A tablet was started while three reads in ten failed at random. It gave up as many as 13 of 200 flags, though no byte was lost.

**Cause.** A sector counted as lost after two failed reads, if either end of its file had answered once. Release 0.2.0-dev gave nothing up for a read error.

**Fix.** A sector is lost only after 16 more failed reads in a row, with an end of the file answering after each. If neither end does, the disk is failing, and the read is an error.
Other sectors of a page that has a lost one get one more read.

**Test.** `unreadable::tests::reads_that_fail_at_random_lose_no_sector`, and the script `passing_read_errors_cost_sound_patches`. That also passed once each with 15, 50, 70, 90 and 100% of the reads failing.

**Cost.** A page that is really lost takes about three times as many failed reads. On some disks each of those takes seconds.

**What is left.** The tries do not wait. A sector that fails for longer than they take, while an end of its file answers, still counts as lost. So does one of a file that has only one page.

An end could also answer from the system's cache while the disk read nothing, as another tester, a model, found. That has [its own file](cached-page-spoke-for-a-dead-disk.md).
