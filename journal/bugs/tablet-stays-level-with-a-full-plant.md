# A tablet stayed level with a plant that could not save

**Found by** a model that tested `b026280d`.

**How it showed.** A linked tablet's plant filled its disk. A part was held elsewhere, and the tablet went on showing it as released, current and level.

**Cause.** A tablet learned of a full disk only from the outcome of its own shift.

**Fix.** A plant tells each tablet while it lacks history that another plant has and its disk refused. The tablet then turns to another plant, is not level with this one, and takes no part for current on its word. A sync gets 503, unless the tablet follows nothing.

The first fix also counted a shift that only its tablet had. A model that tested it saw every sync fail for a minute after the disk had room again.

**Test.** `showing::an_idle_tablet_turns_from_a_plant_that_cannot_save_and_no_sync_with_that_succeeds` in the simulator, and `a_shift_that_only_its_tablet_has_fails_no_other_sync` beside it.

**Cost.** Syncs with such a plant fail until it has caught up, even if it has saved their patches. The peer protocol has one more message.
