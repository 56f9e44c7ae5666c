# A revoked plant's replacement joined one half of a split

**Found by** the tester `trec`, a model.

**How it showed.** Four plants of seven had a hold, and the three that counted six released.

**Cause.** A replacement has its predecessor's keepers, so it started as a member does, with half of the plants.

**Fix.** It does so only while its predecessor counts. Otherwise it joins, which takes over half.

**Test.** `cases/members/replacement_joins_one_half.py`.

**Cost.** In a fleet of three, the replacement of a revoked plant waits for both of the others.
