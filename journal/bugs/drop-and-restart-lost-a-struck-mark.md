# A drop and a restart lost the marks of parts that were owed a hold

**Found** by a model that reviewed [cheaper drops](../drops-with-no-shifts.md), from reading the code.

**How it showed.** A released part rested on a struck value that was loaded again. The plant dropped its lane before any plant had written the hold, and then restarted.
That plant never wrote the hold, and its export read `released`. Another plant that still had its own mark would have written it.

**Cause.** Only a mark tells such a dropped part from one that was released before the upgrade, and two kinds were only in memory.

- The note of a drop's marks left out all names past 64 KiB, which is about 5,000 serial numbers. A busy plant does not sweep, so they add up over a shift change. A note that a full disk refused waited for a later drop.
- A drop passed over each lane that the catalogue had folded, although its mark there went with the lane. The hold may be late, as when it is another plant's turn to write it. This is older than the cheaper drops.

**Fix.** No mark is forgotten until the sweep has seen that its part is owed nothing. A drop searches from the earliest mark that is still open. The note has no limit, since a long one gets a file, which a backup copies.
A refused note is written again as soon as the floor has risen.

**Test.** [`marks.rs`](../../crates/runtime/tests/replica/floor/marks.rs) has a test for the limit and one for the catalogue's marks, which both failed before the fix, and one for a full disk.

**Left.** [Four ways](../../spec/struck-values.md#parts-that-a-plant-has-no-mark-of) to lack a mark remain. They were read from the code, and not tried.
