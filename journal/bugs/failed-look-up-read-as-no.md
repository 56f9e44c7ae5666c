# A failed look-up read as "no"

This was found by reading the code, and not seen in a run. With a damaged index, a stream of packs could leave out the earlier packs of a shift and report nothing. A download could ask for a whole chain again.

**Cause.** Some forty callers gave the store's errors a default, as in `descends(..).unwrap_or(false)`.

**Fix.** Such questions return a `Lookup`, which is yes, no or unknown. Streams pass the error on, and a failed locator falls back on the tips. See [eras](../eras.md#cold-is-never-absent).

**Test.** The compiler, and `swallowing::no_failed_read_of_history_gets_a_default` in the store's tests. No test damages an index in the middle of a stream.

**Cost.** None.
