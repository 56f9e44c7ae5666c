# A carrier stayed over its budget, and a grown log was refused

**Found by** a model that tested `b026280d`.

**How it showed.** With nothing left to carry, a tablet stayed over its budget. An untimed log was refused once the part of an old row had gone.

**Cause.** No look at the budget followed when the shelf shrank, and the lanes that were fetched for a carried shift counted as just worked on. They were also too small for the tablet to ask about. The plan that had passed the old row went with its lane.

**Fix.** A tablet that could not free room looks again once a suffix has left its shelf, and only its own recent runs keep a lane. Over its budget, it asks about all of its log. A load's memo says whether its untimed rows were harmless.

**Test.** `a_carrier_frees_the_lanes_that_a_delivered_shift_has_kept` and `a_log_that_passed_goes_on_growing_after_its_first_part_has_gone`, in the simulator.

**Cost.** None.
