# A damaged tick kept all later ones from the fleet

**Found by** the tester `disk`, a model.

**How it showed.** A plant lost a sector of a tick that only it had. Its later hold never spread, and another plant released that part.

**Cause.** Damage to a sealed pack waited for a peer's copy, with no end.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). Past parity, the plant stops waiting once every
linked plant has answered without a copy. It cuts the tick out, and the later ones are adopted.

**Test.** The sweeps in the runtime's `sectors.rs`, `a_damaged_tick_that_no_other_plant_has_does_not_hold_up_later_ones` in the simulator's
`regressions.rs`, and the script in `cases/disk`, which now takes the parity too.

**Cost.** That of parity. Past parity the plant starts again by itself, also if a plant that is out of reach has a copy. Other plants know nothing of
the later ticks until then, as in a split.
