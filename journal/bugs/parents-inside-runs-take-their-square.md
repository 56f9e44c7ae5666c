# Parents in the middle of runs cost a plant their square

**Found by** a model that reviewed the format. Honest writers make such parents only after a restore.

**How it showed.** A shift of 30,000 such runs took a plant 20 s of processor time, against 0.3 s.

**Cause.** For each parent, admission passed over the lane's runs, and then parsed the pack and loaded the runs that might have it.

**Fix.** All such parents of a lane are looked for at once, in the suffix and then in the log, so each run is loaded once. That shift now takes 0.35 s.

**Test.** `cases/limits/parents_inside_runs_take_their_square.py`, which judges processor time and so is run by hand. The store's `each_of_many_parents_inside_runs_is_looked_for_in_the_suffix_and_in_the_log` checks the outcomes.

**Cost.** A suffix that lacks one parent has all its doubtful parents in that lane looked for.

**Also tried, or left.** A list of such entries in the lane that readings use did not help, since the time was not there.
