# A waiting plant served work lists

The tester `tablets`, a model, found it. A restored plant that was not ready gave a tablet its old log. The sync succeeded, and the tablet read a held part as released.

**Cause.** Nothing on the way to an answer asked whether the plant was ready. The same went for a tablet that follows everything, whose comparison was with the old log.

**Fix.** A link that a tablet opens to such a plant has a gate (`level/gate.rs`). The plant saves what comes, and puts off the work list and its word that it is level. Once ready it answers, and compares again with a whole-history tablet. After 10 s a sync is refused with the reason.

**Test.** `founding::a_plant_serves_no_tablet_from_an_old_log_but_saves_what_it_brings`, with both kinds of tablet.

**Cost.** A sync with a plant that is catching up waits, or gets 503, where it used to succeed.

**What else was tried.** Having the tablet wait for the hello before it asks would cost every sync a round trip. Refusing at once would fail the syncs that meet an ordinary restart.
