# A sync failed for a cause that it had just fetched

**Found by** a tester, a model.

**How it showed.** A whole-history tablet had deferred three shifts of another. Its sync with the plant that had everything got 503 at times, and the next one succeeded.

**Cause.** This is from reading. The plant's ticks and those shifts waited for each other in turn. An answer was put off only while a suffix of its own chain could be tried again, and not while the other chain's could.

**Fix.** At a tablet, an answer is put off while any waiting suffix can be tried again. The limit on that wait is as before.

**Test.** `cases/links/sync_fails_for_a_cause_just_fetched.py`, which is run by hand. Run four at a time, it failed in 3 of 4 runs before, and in none of 4 after. A test in the simulator did not show it.

**Cost.** None. A plant still looks at one chain only, since thousands of suffixes may wait there.
