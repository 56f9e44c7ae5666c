# A sector in one photo lost two others

**Found by** the tester `starts`, a model.

**How it showed.** A tablet lost a sector in one of three sealed, unsent photos. None of the three reached the plant.

**Cause.** All unsealed packs of a damaged batch were dropped, on the ground that a peer has those lanes. Photos are in unsealed packs too, several to
a pack.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). Past parity, the photos are taken from each sound
pack and each sound frame of a damaged one. If a pack's head is lost too, so are its photos.

**Test.** The sweeps in the runtime's `sectors.rs`, and `a_damaged_photo_costs_only_itself` in `wide_damage.rs`.

**Cost.** That of parity.
