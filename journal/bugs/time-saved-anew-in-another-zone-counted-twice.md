# A row whose time was written anew, and read in another zone, counted twice

**Found by** a tester, a model, as a lead.

**How it showed.** A row of `07:05:09` was loaded again as `7:05`, with another `--utc-offset`. It was recorded again.

**Cause.** Neither its text nor its instant matched.

**Fix.** An equal result with the same day and clock time, at an instant that only another zone explains, refuses the file.

**Test.** `a_time_that_is_written_anew_and_read_in_another_zone_is_in_doubt`.

**What did not work.** The first fix compared the clock's digits, and guessed the day from the gap. It missed `19:05` as `7:05 PM` and zones 11 to 13 hours apart, and refused the next day's row in another zone. `cases/clients/time_in_another_form_and_zone_counts_twice.py` shows that.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
