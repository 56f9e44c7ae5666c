# The first sync of a very long work list holds up every hold

This bug is open.

**Found by** a model, as developer, when it tried the limit on a work list.

**How it shows.** A tablet follows a million parts, and syncs. Holds at its plant waited 1.6 s in three runs of a release build, and 7.1 s under a load average of about 150.

**Cause.** `Lists::requests` applies the whole statement on the core's thread, which also starts ticks. It took 69% of the plant's time in a profile.

**Fix.** None yet. The plant could apply a long statement in slices, and answer after the last.

**Test.** `cases/limits/long_work_list_holds_up_a_hold.py`, which is expected to fail.
