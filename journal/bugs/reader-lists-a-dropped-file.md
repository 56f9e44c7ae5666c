# A reader brought back a file that the shelf had dropped

**Found by** a model, by reading.

**How it showed.** In a test: every later compaction of the shelf failed with "no file".

**Cause.** A reader opened a file and then listed it. A compaction could remove it in between.

**Fix.** Opening and removing a file take one lock.

**Test.** `a_reader_does_not_bring_back_a_file_that_a_compaction_drops` in the store's `shelf.rs`.

**Cost.** None for files that are open.
