# The loads that a wiped tablet gets back can pass its budget

This is open.

**Found by** a model, in the simulator.

**How it showed.** A tablet with a budget of 1 MiB had loaded 3 MB of files. After a wipe and one sync it used 3.3 MB, and `budget.over` said why. Its next sync let it free the room.
Over a standing link it peaked at 7.3 MB, and was down to 0.4 MB within 30 s.

**Cause.** It fetches page after page of lanes for up to 20 s, and lets go of nothing while a sync runs.

**Fix.** None was built. Pausing the fetch would keep the tablet refusing files for more syncs, and a page's lanes have no known size.

**Test.** `it_stays_within_its_budget_while_it_gets_its_loads_back` is expected to fail. `it_lets_go_of_the_loads_that_it_got_back_at_its_next_sync` shows that the excess ends.
