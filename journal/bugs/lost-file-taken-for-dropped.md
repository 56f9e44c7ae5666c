# A lost file of the log was taken for dropped

**Found by** a model that tested b026280d.

**How it showed.** A node lost the oldest file of its log. It started with no loss on record, and its parts gave `archive-stalled` for good. `backup` exited 0 with a copy that `restore` refused, and `verify` never ended.

**Cause.** A start checked only that the log reached the checkpoint, and then raised the floor to the first file that it found. `verify` began again whenever it read below the floor.

**Fix.** A start uses the checkpoint only if the files lead from the floor to it with no gap. Otherwise it reads the log, and finds the loss. Recovery never raises the pack log's floor. `verify` goes on only if the floor has risen.

**Test.** The store's `floor/lost_files.rs` takes each file in turn from a store that has dropped history, and the first file from a tablet's store.

**Cost.** A start asks for the size of each file of the log. A file that is missing from the middle is now cut out at the start, and not refilled when a read first meets it.
