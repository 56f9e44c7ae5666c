# A snapshot makes a plant forget the plants that it let join (open)

**Found by** a tester, a model.

**How it showed.** Two plants joined during a split. A snapshot put a plant that had consented back to before that, and it came back on the other side. Four plants of nine took themselves for four of seven, and released over a hold.

**Cause.** A plant doubts its roster only if its disk was [lost or restored](wiped-plant-forgets-who-joined.md). A snapshot that is put back in the same files looks like a restart. A plain copy of the folder is noticed.

**Test.** `cases/starts/snapshot_forgets_who_joined.py`, which is marked as expected to fail.

**Left.** No fix was tried. Doubting the roster at every start would stop releases in a fleet of three whenever one plant is dead and another restarts.
