# An alert that stuck, and a status that vanished

**Found by** testers, who were models.

**How it showed.** `twinlaw_refusals` stayed at 1 until a restart, after one old tablet had called. A tablet whose store was removed, or whose folder was moved, failed its status and its metrics. After a move, the backup that it advised failed too.

**Cause.** The metric was the length of a list that never shrinks. The status listed the store's folder to add up its size, and a backup copied the key from the folder's old path.

**Fix.** `twinlaw_history_refusals_total` counts refusals, and the old metric covers the last 10 minutes. A store that has gone takes no room. A backup of a folder that has gone takes the key and the enrolment from memory.

**Test.** The unit tests of `metrics.rs` and `refusals.rs`, and `guards::taken_files`.

**Cost.** Such a backup has no named tokens and no certificate. Both are still in the moved folder.
