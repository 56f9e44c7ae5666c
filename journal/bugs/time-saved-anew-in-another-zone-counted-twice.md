# A row whose time was written anew, and read in another zone, counted twice

**Found by** a tester, a model, as a lead.

**How it showed.** A row of `07:05:09` was loaded again as `7:05`, with another `--utc-offset`. It was recorded again.

**Cause.** Neither its text nor its instant matched.

**Fix.** An equal result with the same clock time, at an instant that only another zone explains, refuses the file.

**Test.** `a_time_that_is_written_anew_and_read_in_another_zone_is_in_doubt`.

**What stays.** Zones that are 11 to 13 hours apart look like the next shift's `7:05 PM`, and those 23 or more apart like the next day. `19:05` is not known again as `7:05 PM` in another zone.
