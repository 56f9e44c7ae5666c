# A replacement missed a load from before a wipe

**Found by** a model, with seed 582 of the random test of reloads.

**How it showed.** A log was loaded before a wipe, and a changed version after it. A later `--replace` left the first version's dropped rows counting.

**Cause.** Only the memos said which texts were loaded. Without them the second version started a log of its own.

**Fix.** Each run of a load has a hash of its file's text, so a file that starts with that text goes on with its log. A timed file that is loaded before the sync cannot see those runs.
So a replacement also joins two of its tablet's logs if one has a copy of each row of the other's first load. If they only overlap, it is refused, as at a tablet that forgot nothing.

**Test.** `a_replacement_reaches_across_a_wipe_only_within_one_file`, and `cases/reloads/replacement_misses_a_load_from_before_a_wipe.py`. The random test has seed 582, and now also loads timed files before a sync.

**Cost.** One more id in each run of a load.

**What stays.** An earlier release's loads have no such hash. After a wipe, a file goes on with their log only if it has all of their rows.
