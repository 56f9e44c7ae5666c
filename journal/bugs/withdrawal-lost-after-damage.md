# A withdrawal named nothing after its target got a new id

**Found by** the tester `known`, a model.

**How it showed.** A sector in a fetched plan gave a tablet's sound patches new ids. A withdrawal kept the old one, and the part was released on the
withdrawn value.

**Cause.** Patches whose causes are lost are put on what is left of their lane. The ids inside them were not changed.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). So the ids stay. Past parity they still change, and
corrections, untags and idempotency keys now follow. One case is left: if damage past parity takes a batch of the journal itself, the old ids of that
run's later patches cannot be worked out. The status reports that loss.

**Test.** The sweeps in the runtime's `sectors.rs`, and `a_withdrawal_an_untag_and_a_key_follow_their_patches_to_new_ids` in `wide_damage.rs`.

**Cost.** That of parity.
