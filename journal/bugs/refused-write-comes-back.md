# A refused write comes back

The tester `disk`, a model, found it. A lift that got 503 for a failed sync took effect at the next start.

**Cause.** The undoing synced the folder before it cut the file, so it stopped at that sync. Only the next write tried again.

**Fix.** The cut comes first. A node tries again each second, and when it stops. A small file whose new name could not be synced gets its
old bytes back. Since the cut can fail too, a commit whose sync fails is first overwritten with zeros.

**Test.** `failing_disk::a_write_that_a_failed_sync_refused_is_not_found_after_a_kill`,
`losses::a_refused_write_is_undone_once_the_disk_works_with_no_other_write`,
`files::a_small_file_whose_replacement_was_refused_reads_as_before` and
`parity::a_refused_batch_is_not_found_after_a_kill_though_its_file_could_not_be_cut`.

**Cost and notes.** One window is left: the node ends while its disk takes neither a write nor a cut, or power fails while it still takes no sync. A
second sync only moves that window, since the last sync before an answer can always fail with its bytes on the disk.
