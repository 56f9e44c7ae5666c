# A lift lets a release pass a recall

A model that tested the clients found this. The provisional holds for lots that an order states had brought it in.

One order installed a component of a recalled heat, lifted that hold, and released the assembly. Another component of the heat had no hold yet, and
the release was accepted. The plant paid only the lanes that its first judgement had read, and that had stopped at the lift. It now also pays those of the
judgement after the provisional holds, and starts again.

Test: `a_lift_of_a_stated_lot_lets_no_release_get_ahead_of_the_sweep`.
