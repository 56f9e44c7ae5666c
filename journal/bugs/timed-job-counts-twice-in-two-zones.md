# A timed job counts twice in two zones

- **Found by** the model that wrote [the rule for timed rows](../rows-read-in-two-ways.md).
- **How it showed.** Two tablets in different zones loaded one sheet while apart, and its time was only in its head. The value counted twice.
- **Cause.** Such a load has no row marks, and its call is named by its instants.
- **Fix.** A finalised fleet names such a call by its local times. [The options](../rows-that-count-twice.md) are set out apart.
- **Test.** `cases/reloads/timed_job_counts_once_in_two_zones.py`, and four tests in `loading/other_tablets.rs`.
- **Cost.** One more hash of such a sheet's rows.
