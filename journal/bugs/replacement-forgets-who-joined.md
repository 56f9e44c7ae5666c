# A replacement did not know whom its forerunner had let join

**Found by** a tester, a model.

**How it showed.** A plant consented to two joiners during a split, died, and was replaced on the other side. Four plants of nine released over a hold that five had.

**Cause.** A plant doubted its roster only if the fleet knew its id, and a replacement has a new one.

**Fix.** It also doubts if the fleet counts another plant of its name.

**Test.** `cases/starts/replacement_forgets_who_joined.py`. Its new plants are started alone, since [a join in that split](snapshot-forgets-who-joined.md) now waits.

**Cost.** With one plant of three dead and another replaced, releases wait until the dead one is back or retired.
