# Read errors that passed cost sound patches

A tester, a model, found it. A tablet was started while three reads in ten failed at random. It gave up as many as 13 of 200 flags, though no byte was lost.

**Cause.** A sector counted as lost after two failed reads, if either end of its file had answered once. Release 0.2.0-dev gave nothing up for a read error.

**Fix.** A sector is lost only after 16 more failed reads in a row, with an end of the file answering after each. If neither end does, the disk is failing, and the read is an error.
Other sectors of a page that has a lost one get one more read.

**Test.** `unreadable::tests::reads_that_fail_at_random_lose_no_sector`, and the script `passing_read_errors_cost_sound_patches`. That also passed once each with 15, 50, 70, 90 and 100% of the reads failing.

**Cost.** A page that is really lost takes about three times as many failed reads. On some disks each of those takes seconds.

**What is left.** The tries do not wait. A sector that fails for longer than they take, while an end of its file answers, still counts as lost. So does one of a file that has only one page.
An end can also answer from the system's cache while the disk reads nothing. A start then gives up sound patches, and reports the loss. That is open, and `cases/disk/read_outage_behind_the_cache_costs_patches.py` is marked for it.

One fix was tried and undone. It probed nine pages before the file's end in place of its first byte, since parity restores eight. The script then passed, also with 600 flags.
But a journal of 60 flags is too short for that, and still lost 47. And a tablet whose journal stays unreadable from its eleventh page on no longer started, so it delivered nothing.

Two ways were not tried. A probe could pass by the system's cache, with `O_DIRECT`. Or a start could keep each file that gave a read error, and a later start could take back what it then reads there.
