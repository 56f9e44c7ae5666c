# A whole-history tablet counted a delivered shift as unsent

**Found by** the tester `t-carry`, a model. It came in with the change that made `unsent` count carried history.

**How it showed.** A tablet that followed everything deferred another's shift. After a good sync with a plant that had the shift, `unsent` stayed above 0
until the next sync.

**Cause.** The plant's answer marked the shift as delivered on the shelf. The shift was then admitted, and its marks in the log started from before it.

**Fix.** Admission carries the shelf's mark over to the log.

**Test.** `a_deferred_shift_that_a_plant_has_is_not_unsent_once_it_is_admitted`, in the simulator's `delivery/between_tablets.rs`.

**Cost.** None.

**The race.** About one such sync in fifty got 503 for a cause that it had just fetched. The download was given up after the cause came and before the deferred shift was admitted, and that outcome
was not put off as others are. It now is. `cases/tablets/whole_tablet_unsent_after_good_sync.py` failed in 5 runs of 58 before, and in none of 112 after. A test in the simulator did not show it.
