# A journal of 0.1.0 lost its last batch in silence

**Found by** the tester `disk`, a model.

**How it showed.** With the last sector of such a journal lost, `verify` and `backup` succeeded over 300 of 360 patches.

**Cause.** That release kept no note of how far a log was acknowledged, so the batch passed for an unfinished write.

**Fix.** In a log with neither that note nor parity, an unreadable end is a loss unless it is what a kill leaves: whole records, or a file that ends within one.

**Test.** `a_lost_last_sector_is_reported_where_nothing_says_how_far_the_log_went_and_a_kill_is_not` in the store's `parity.rs`, and the script in `cases/disk`.

**Cost.** A power loss in the middle of that release's last write may be reported as a loss. [A later fix](last-batch-lost-with-its-parity.md) covers a sector that began with a batch.
