# A timed job counts twice in two zones

- **Found by** the model that wrote [the rule for timed rows](../rows-read-in-two-ways.md).
- **How it showed.** Two tablets in different zones loaded one sheet while apart, and its time was only in its head. The value counted twice.
- **Cause.** Such a load has no row marks, and its call is named by its instants.
- **Fix.** None, and none was built. A tablet of `b026280d` and one of this release count such a sheet once in one zone, as a run confirmed. Row marks, or a call that is named by local times, would end that.
  The laws would have to join a call by two names, and keep a load with a corrected zone apart from the one that it withdraws.
- **Test.** `cases/known/timed_job_counts_twice_in_two_zones.py`, marked as expected to fail.
- **Cost.** None.
