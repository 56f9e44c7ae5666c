# A tablet kept loose lanes after it gave up the whole history

**Found by** a tester, a model, in seed 30016 of the runs that check the promises.

**How it showed.** Nothing was lost, but the status listed them as deferred for good, and they took room.

**Cause.** Loose lanes leave the shelf when the log has their entries. A tablet with a list fetched those of other parts only while it still carried the shift that rested on them.

**Fix.** On each link with a plant it asks for those lanes, as it does for the lanes of a carried shift. They may be the last copy of a run, so they still leave only for the log.
A fetch of such a lane starts a survey of the shelf, which otherwise comes once a minute.

**What failed.** Noting them at the plant's hello was too late, since a sync asks for its list before that.

**Test.** `loose_lanes_that_are_off_the_list_leave_the_shelf_once_a_plant_has_admitted_them`, in the simulator's `delivery/carriers.rs`, and `cases/stranded/loose_lanes_outlive_the_whole_history.py`.

**Cost.** The tablet holds those lanes in its log. If the plant admits the runs only later, they stay until the next sync or link.
