# A replacement made a majority of one half of a split

**Found by** a tester, a model, in two ways.

**How it showed.** A plant consented to two joiners during a split, died, and was replaced on the other side. Four plants of nine released over a hold that five had. Or a dead plant was revoked on one side and replaced on the other, and three of six released over a hold that four of seven had.

**Cause.** A replacement started as a member, with half of the plants, unless it had heard that its forerunner was revoked.

**Fix.** It always joins, which takes over half.

**Test.** `cases/members/replacement_forgets_who_joined.py` and `replacement_misses_the_revocation.py`. The first one's new plants are started alone, since [a join in that split](snapshot-forgets-who-joined.md) now waits.

**Cost.** In a fleet of three, a replacement waits for both of the others, as it already did after a revocation.

**Also tried, or left.** The first fix made a replacement doubt its roster, as a wiped plant does. That mended only the first way, and was taken out again.
