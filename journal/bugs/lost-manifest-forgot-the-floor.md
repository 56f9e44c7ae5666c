# A lost manifest forgot the floor

**Found by** a model that tested b026280d.

**How it showed.** A plant that had dropped history lost `manifest`. It started and was ready, but its archived parts gave `archive-stalled`.

**Cause.** Only the manifest said where the log began, and which floor's file went with it.

**Fix.** The name of an empty file says both too. It is made before the manifest changes, and at a start if it is lacking. Putting the position in the floor's own file would have left earlier folders without it.

**Test.** The store's `floor/lost_files.rs`, which also loses the manifest after each step of a rise.

**Cost.** One more sync of the folder for each rise.
