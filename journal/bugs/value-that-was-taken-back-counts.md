# A value that was taken back still counts

**Found by** a tester, a model, as two leads.

**How it showed.** A row of a loaded sheet was emptied, and its part was released on the old value. A withdrawn value left its `min` and `max` counting.

**Cause.** A file only adds patches. The laws take `min` and `max` for samples of their own.

**Fix.** None, and none was tried. An empty row may also be a check that a second inspection left out, so the file could only be refused. The second needs the laws to tie extremes to their value, as they do companions.

**Test.** `cases/clients/value_that_was_taken_back_counts.py` is marked as expected to fail.

**Cost.** None.
