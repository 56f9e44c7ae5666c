# The lane of recalls was listed as a part

The tester `t-clients`, a model, reproduced this lead. A listing of the parts in work had `twinlaw/recalls`, so a release of that listing was rejected whole.

**Cause.** Listings gave every lane.

**Fix.** They leave that lane out, unless something is amiss there.

**Test.** `gauges::the_lane_of_recalls_is_not_listed_as_a_part`.

**Cost.** None.

**What else was tried.** The fault runs then failed, since two of their checks demanded that lane in listings. They now demand that it is not there.
