# A plant does not start on a full disk

The tester `known`, a model, found it. A plant exited at its start, so its only copy of a hold reached nobody.

**Cause.** It could not write `node.json`. The note of its store's time of birth would have stopped it too, if that had changed.

**Fix.** The file keeps its room between runs under a hidden name. If there is still none, the node serves without it and tries again each
second. The note may wait.

**Test.** `cases/disk/full_plant_does_not_start.py`.

**Cost and notes.** Commands cannot find a node that runs without that file.
