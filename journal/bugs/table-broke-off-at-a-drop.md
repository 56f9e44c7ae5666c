# A table broke off when its plant dropped history

**Found by** a model that tested b026280d.

**How it showed.** A table ended after 16,884 of 600,000 rows, once the plant had dropped its log as far as where the table began.

**Cause.** Each step of a table, or of a recall's dry run, went back to a position in the log.

**Fix.** Both keep the tips of all chains from their start. Once that position is gone, they read each lane at those tips.

**Test.** `a_table_and_a_dry_run_keep_their_frontier_when_the_log_there_is_dropped`, in the runtime's `floor.rs`.

**Cost.** A copy of the tips for each table at a plant with archives. The rest of such a table is read from the archive.
