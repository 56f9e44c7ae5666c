# A listing missed a cycle of three

A model found it, as the tester `clients`. Three released parts that a split had put inside each other were contested in a deep read, and
plainly released in the listing, `uses` and the feed.

**Cause.** Those took each lane's own status, and looked for no cycle.

**Fix.** They use the search that a deep read does.

**Test.** `a_listing_shows_a_cycle_that_no_single_lane_does`.

**Cost.** None that was measured.
