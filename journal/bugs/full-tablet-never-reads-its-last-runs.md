# A tablet that had filled its disk never freed it

**Found by** the simulator's `it_frees_a_disk_that_one_long_shift_has_filled_whatever_its_budget_is`, once tablets told plants their version.
It failed on one seed of seven. A model traced it.

**How it showed.** The tablet had delivered all, and plants had assured it of all that it asked about. It stayed at 4.5 MB of its 5 MB for good.

**Cause.** A tablet reads on in its log only once that has grown by a 64th of the budget, or is over the budget. The shift's last 51 kB
were less than that, and an unread pack keeps its whole shift. A full disk let the log grow no further. And a budget that is fitted to
the disk is never exceeded. The first guess was a long rest after failures, but the trace had no failure.

Behind that lay a second fault. The room that is kept for the next log left out all that plants had yet to assure, also in followed lanes, which stay anyway.
So 404 kB were kept for 423 kB. A second wrong guess was that the tablet had no room to seal an empty shift.

**Fix.** The tablet reads every new byte once it has used three quarters of its budget. The room for the next log counts the lanes in use.

**Test.** That test, unchanged.
