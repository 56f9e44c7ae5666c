# A tablet waited for a copy that could not exist

**Found by** the tester `disk`, a model.

**How it showed.** A sector in a sealed, unsent pack before the checkpoint made `status`, `sync` and `send` fail for good.

**Cause.** Damage to a sealed pack waited for a peer's copy, with no end.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). Past parity, a tablet waits for no copy. It cuts the
pack out, and seals the runs of its sound frames again under the same ids.

**Test.** The sweeps in the runtime's `sectors.rs`, `a_damaged_pack_costs_only_the_runs_in_its_damaged_frames_and_holds_up_nothing` in
`wide_damage.rs`, and the script in `cases/disk`, which now takes the parity too.

**Cost.** That of parity. Past parity a whole frame is lost with the sector, and later shifts that build on it are stranded.
