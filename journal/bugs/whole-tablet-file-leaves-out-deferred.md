# A whole-history tablet's file left out the shifts that it had deferred

**Found by** a model that was fixing other deliveries, by reading the code.

**How it showed.** `send` and `receive` succeeded, and the plant lacked a shift that was on the sender's shelf, though the plant had its cause.

**Cause.** Such shifts were left out on purpose, when one that lacked a cause held up its whole file. Files are now cut into shifts and ticks.

**Fix.** Every tablet's file has its shelf.

**Test.** `a_whole_history_tablets_file_has_the_shifts_that_it_has_deferred`, in the simulator's `delivery/carriers.rs`.

**Cost.** If the receiver lacks that cause too, `receive` now says so.
