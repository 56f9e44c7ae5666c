# A sector in a photo took the measurements beside it

**Found by** the tester `disk`, a model.

**How it showed.** Of 4,004 patches, 2 were left after one sector of a photo was lost. `sync` said 200.

**Cause.** The sound pack in the damaged batch said that more follows. It was refused for that, and removed from the shelf.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). Past parity, a tablet keeps such a pack, and ends
its shift itself. My first version always sealed a new first pack, which forked the chain for no reason; the test caught that.

**Test.** The sweeps in the runtime's `sectors.rs`, and `a_damaged_photo_costs_only_itself` in `wide_damage.rs`.

**Cost.** That of parity.
