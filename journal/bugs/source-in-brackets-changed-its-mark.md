# A source in brackets changed its row's mark

**Who found it.** A model that tested the fix in 1fbbf0d7.

**How it showed.** A JSON Lines row with the source `CMM 3 (bay 2)` counted twice if one tablet loaded it with b026280d and another with the new build.

**Cause.** Such a row got another mark, so that the laws would not take `(bay 2)` for a time.

**Fix.** That rule [is undone](two-zones-merged-different-rows.md), and the mark is as it was.

**Test.** `cases/upgrade/source_in_brackets_counts_once.py`.

**Cost.** None of its own.
