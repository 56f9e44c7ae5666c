# `send` failed if the node dropped history meanwhile

**Found by** a model that tested b026280d.

**How it showed.** `send` exited with "the log has been dropped" in most tries at a busy plant with sound archives. A tablet that was letting go gave the same error.

**Cause.** A file is written from one snapshot, and nothing kept that snapshot's log.

**Fix.** `send` holds the floor, as `backup` does. The file is written before it is sent, so a slow client holds nothing.

**Test.** `a_drop_waits_for_a_file_that_is_being_written`, in the runtime's `floor.rs`.

**Cost.** A node frees no room while it writes a file.
