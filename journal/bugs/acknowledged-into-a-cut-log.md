# A plant acknowledged into a log that had been cut

**Found by** a model that tested b026280d.

**How it showed.** Another program truncated a running plant's log. The plant acknowledged 20 more holds, and had none of them after a restart.

**Cause.** A node watched only the names of its files. Its next write made the file long again, with a hole before the new batches.

**Fix.** The appender reads the last checksum before and after each write, and after each sync. If that is gone, the log takes no more batches, and the node restarts by itself and reports the loss.
A check of the size alone would miss a cut that comes between the check and the write. A journal goes on, since a start reads past its holes.

**Test.** The store's `shortened.rs`.

**Cost.** About four reads of four cached bytes for each round of commits.
