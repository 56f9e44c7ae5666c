# A manifest that failed stayed on the disk

**Found by** a model that tested b026280d.

**How it showed.** Two syncs in a row failed during a large import. The next start reported a loss, though nothing was lost.

**Cause.** The failed manifest listed a new file, and could not be put back. The undoing then changed nothing in memory, so it wrote nothing, and removed that file.

**Fix.** After a failed write, the next change to the manifest is written even if it changes nothing. That write may fail if the file already reads as it should. A first version lacked this, and a full tablet could no longer seal in memory.

**Test.** `a_change_that_could_not_be_undone_is_written_over_by_the_next`, in the store's `manifest.rs`.

**Cost.** None.
