# A site that came through an empty plant made half of a minority

**Found by** the tester `t-core4`, a model.

**How it showed.** A new plant was linked to one cut-off plant of three, and to a site that had worked apart. Those two then released over a hold of the other two.

**Cause.** Only a direct link between strangers left an [earlier set](stranger-joins-a-minority.md). The new plant had told each of the other first.

**Fix.** The roster says which plants have been ready. A stranger that has been ready leaves the sets, however it is heard of, and so does a plant that starts alone. Each set is kept with the joining plants and without them. At a link, a plant also takes over the sets that it was not in.

**Test.** `in_touch::counting::a_site_that_is_first_heard_of_through_an_empty_plant_makes_no_half_of_a_minority`, and `a_plant_that_is_started_alone_beside_a_minority_makes_no_half_of_it`. The second is a neighbour that reading found.

**Cost.** A plant that was away while another joined hears half of those that it knew before it releases.

**Also tried, or left.** Leaving a set at every growth is simpler, but when many plants join together their number grows with the square. The first draft took over every set, which brought back [an old bug](old-plant-stops-a-majoritys-releases.md).
