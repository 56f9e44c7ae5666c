# A sync that ended during a read made an old lane pass for current

**Found by** a model that tested the library.

**How it showed.** A reader that polled got `released` with `stale: false` for a held part, in about half of 30 tries.

**Cause.** Each view read the lane first, and asked whether it was stale afterwards.

**Fix.** A reader notes what has been served before it takes its snapshot. The library, the commands and the pages ask first too.

**Test.** `work_list::tests::a_reader_keeps_a_part_stale_that_a_plant_serves_meanwhile`.

**Cost.** None.
