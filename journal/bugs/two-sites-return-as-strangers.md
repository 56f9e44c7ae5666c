# Two sites returned as strangers

**Found by** the tester `t-starts2`, a model.

**How it showed.** Two retired sites returned to one cut-off plant, and the three released over a hold of the other two.

**Cause.** Each plant marked as new only those that it had itself seen retired, so one site could take the other for an old member.

**Fix.** The same as for [one site](lone-site-returns-to-a-minority.md): the earlier sets travel with the return.

**Test.** `in_touch::counting::sites_that_went_on_alone_make_no_half_of_the_minority_to_which_they_return`, with two sites.

**Cost.** None of its own.
