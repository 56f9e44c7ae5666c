# A snapshot made a plant forget the plants that it let join

**Found by** a tester, a model.

**How it showed.** Two plants joined during a split. A snapshot put a plant that had consented back to before that, and it came back on the other side. Four plants of nine took themselves for four of seven, and released over a hold.

**Cause.** A plant doubts its roster only if its disk was [lost or restored](wiped-plant-forgets-who-joined.md). A snapshot that is put back in the same files looks like a restart. Its keepers, which every start must hear, were on the other side and had never known of the joiners.

**Fix.** A consent is kept like an order. A joining plant counts another's only if it has also heard a quorum of each list of keepers that the other has in force. Any later start of that plant then hears one that knows.

**Test.** `in_touch::counting::no_plant_joins_on_a_consent_that_a_snapshot_could_take_back`, and `cases/members/snapshot_forgets_who_joined.py`. The two tests of a wiped plant joined in the same split, so their new plants now use `--start-alone`.

**Cost.** A plant may be unable to join a bare majority, if three keepers of one of those plants are out of reach.

**Also tried, or left.** Doubting the roster at every start would stop releases in a fleet of three whenever one plant is dead and another restarts. The doubt after a lost disk stays, since a plant that returns or is started alone asks for no consent.
