# A plant that had worked apart joined a minority

**Found by** the tester `t-starts3`, a model.

**How it showed.** A plant that had worked with no link, or that a retired site had gained, first linked to one cut-off plant of three. The two released over a hold of the other two.

**Cause.** A plant with a tick was taken to have joined, and it was in the roster before any [earlier set](lone-site-returns-to-a-minority.md) was taken.

**Fix.** When two established plants meet as strangers, each first keeps the set that it has counted. A plant that hears of a stranger takes over the sender's sets.

The tester `t-core4`, a model, then found that the site's own plant could still release. It left plants with no known tick out of an earlier set, as if they were joining. They now count there unless they say so.

**Test.** `cases/members/site_releases_beside_a_minority.py`, `cases/members/site_with_no_link_joins_a_minority.py` and `new_plant_of_a_site_returns_to_a_minority.py`.

**Cost.** Releases on a side that has met such a plant wait for half of the plants that counted without it. So do those of a plant that was away while another joined.
