# A whole-history tablet forgot at a stop what it had to pass on

**Found by** the tester `tablets`, a model.

**How it showed.** A tablet that followed everything took a shift and was stopped. Once it had a work list, it never offered that shift, and its syncs
succeeded.

**Cause.** The chains to pass on were in a note that is saved up to ten seconds later, and a lost note meant that nothing was offered.

**Fix.** The note says how far into the log it holds. A start passes on every other tablet's chain that has a pack after that, or all of them if the
note is lost. A work-list tablet also passes on a chain in its log when a tablet hands it over again.

**Test.** `a_whole_history_carrier_that_stops_at_once_still_passes_the_shift_on`, in the simulator's `delivery/carriers.rs`.

**Cost.** The note has a new layout, and the earlier ones are still read. After a sudden stop, what came from a plant in the last seconds is offered
and counted as unsent until the next sync with a plant.

**Later.** The tester `operator`, a model, found that a carrier which an earlier release had made forget stayed so after the upgrade. Such marks are no longer taken to cover any of the log, so each tablet's chain
in it is `unsent` until the first sync with a plant. The test is `cases/upgrade/forgetful_carrier_stays_so.py`.
