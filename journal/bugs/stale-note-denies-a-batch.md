# An old note of a log's end could deny an acknowledged batch

**Found by** a model, by reading.

**How it showed.** The disk failed just after a batch was synced, so neither `end-of-LOG` nor the parity was written. The batch was acknowledged all the same. When its sector was
lost later, the old note said that it never had been, and nothing was reported.

**Fix.** A note that cannot be written is removed, which makes a doubtful end a possible loss. If that fails too, the batch is refused, and undoing it puts the note right.

**Test.** `a_batch_is_refused_or_its_loss_is_reported_though_the_disk_fails_before_its_end_is_noted`, in the store's `parity.rs`.

**Cost.** A disk that can make no file pays a sync of the folder for each batch. A crash before such a batch is undone may report a loss that is none.
