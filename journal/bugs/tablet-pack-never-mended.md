# A tablet never mended its own delivered pack

**Found by** the tester `disk`, a model.

**How it showed.** The parts in a damaged pack answered 503 for good, though the tablet's plant had the pack.

**Cause.** A work-list tablet only carries the packs that it fetches, so the good copy never reached the log.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). Past parity, a tablet cuts the pack out and fetches
its lanes again.

**Test.** The sweeps in the runtime's `sectors.rs`, and the script in `cases/disk`, which now takes the parity too.

**Cost.** That of parity. Past parity the tablet starts again by itself.
