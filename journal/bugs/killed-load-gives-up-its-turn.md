# A killed load gives up its turn too soon

**Found by** a tester, a model. It is what [the lock for loads](reload-four-gaps.md) left.

**How it showed.** A load of 20,000 rows was killed just after it had sent them. A waiting file had three of those rows, and they counted twice.

**Cause.** The lock ends with the command, and the tablet goes on saving its call. The next file is compared before that ends.

**Fix.** [Loading as one transaction](../loading-a-file-again.md). The tablet compares and saves under one lock.

**Test.** `loads_at_one_time_save_a_row_once` in `crates/runtime/tests/replica/loading`.
