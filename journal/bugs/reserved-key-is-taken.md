# A reserved key was taken

The tester `operator`, a model, found it. A client could use the key `twinlaw/recall/1`, which the manual reserves.

**Cause.** Only the two forms of key that plants write were refused.

**Fix.** Every key that starts with `twinlaw/recall/` is refused.

**Test.** The end-to-end test of mistakes in `gauges.rs`.

**Cost.** None.
