# A plant that opened its store again beside a read exited

**Found by** a model, as a tester.

**How it showed.** A plant had to open its store again while a `verify` was still running. It exited with "another process is using the folder", and stayed down.

**Cause.** The node waited until nothing held the replica. That is so as soon as the last holder begins to close it, while the folder is still locked.

**Fix.** The node waits for a field that the replica drops last. A leap and a tablet wait in the same way.

**Test.** `cases/sick/plant_that_reopens_beside_a_read_exits.py`.

**Cost.** None.
