# The search for the latest era stopped at a gap

A model that tested `b026280d` found it. A place had lost `eras/latest`, and a plant was rebuilt at era 1 of 19.

**Cause.** The search looked past eight missing certificates at most.

**Fix.** The certificates are listed. A place that refuses the listing, and shows any certificate, is in doubt.

**Test.** `a_place_that_has_lost_its_latest_certificate_is_searched_past_gaps_in_few_requests`, now with real eras, longer gaps and fewer requests.

**Cost.** One listing at a rebuild.
