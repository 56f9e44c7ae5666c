# A restart forgot a cut that the node had noticed

**Found by** a model that tested the fix for [a log that had been cut](acknowledged-into-a-cut-log.md).

**How it showed.** An earlier copy of a running plant's last log file was copied over it. The next order got 503, and the plant restarted. It then reported no loss, `verify` passed, and a part with an acknowledged hold was released.

**Cause.** Only memory knew of the cut. The note of the log's end is in the same file, so the copy looked whole.

**Fix.** A log that notices a cut saves its true end in the name of an empty file, before the call fails. A start takes that as one more note of the end, so the usual recovery reports the loss. This holds for the pack log, the shelf and journals.
While the name cannot be saved, the node refuses batches and does not restart by itself.
A first fix wrote the true end into the file's head again. It missed files with no head, such as a tablet's, cuts that a read notices, and a write that fails.

**Test.** The store's `shortened.rs`, and `cases/disk/noticed_cut_is_forgotten_at_the_restart.py`.

**Cost.** Each opening of a log lists the folder twice more, and a read past the end of the last file asks for its size. A node that is killed before it notices still cannot tell.
