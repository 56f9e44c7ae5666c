# A sector in fetched lanes cost a tablet its own sound shift

**Found by** the tester `disk`, a model.

**How it showed.** A tablet lost a sector of lanes that a plant still had. Its own undamaged shift never arrived, `sync` said 200, and the bad part
was released.

**Cause.** The cut shelved the log a batch to a suffix. A pack of an open shift became a suffix that ends on "more follows", which no node takes.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). Past parity, a tablet's start joins the shelved
packs of each shift, and ends one that is open with an empty seal.

**Test.** The sweeps in the runtime's `sectors.rs`, and `a_sound_shift_in_several_packs_arrives_under_its_ids_though_its_causes_are_lost_here` and
`a_rescue_that_is_interrupted_is_finished_by_the_next_start` in `wide_damage.rs`.

**Cost.** That of parity. Past parity the tablet's chain may fork, as after a restore.
