# A timed row counted twice in two zones

**Who found it.** A model that tested b026280d.

**How it showed.** Two tablets in different zones loaded one file, and its value counted twice.

**Cause.** Copies by a row mark needed the same `at`.

**Fix.** None yet. A rule by the text of the time [merged different rows](two-zones-merged-different-rows.md), and was undone.

**Test.** `cases/known/timed_row_counts_twice_in_two_zones.py`, which is expected to fail.
