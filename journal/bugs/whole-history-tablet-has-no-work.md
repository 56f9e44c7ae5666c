# A tablet that follows everything had no work

**Found by** a model that tested `b026280d`.

**How it showed.** `work` said "0 parts" beside an unmeasured plan.

**Cause.** Following everything was taken for an empty list.

**Fix.** It pages through the parts that are held.

**Test.** `showing::a_tablet_that_follows_everything_has_each_part_as_its_work` in the simulator.

**Cost.** Each page lists the names of all held parts first.
