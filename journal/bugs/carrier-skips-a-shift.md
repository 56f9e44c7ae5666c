# A carrier never asked again for a shift that it had no room for

**Found by** the tester `tablets`, a model.

**How it showed.** A carrier could not save a large shift, but saved the small one after it. Every sync succeeded from then on, and the plant could
read none of that writer's patches.

**Cause.** A carrier answered for any tip on its shelf, and named it in its locator, whatever was before it. It cannot just demand a whole chain,
since a sender leaves out what two plants have.

**Fix.** A tablet's hand-over says above which seal it has packs to give. A receiver with a gap above that fetches again, and leaves that tip out of
its locator. A plant does so too, where it used to ask each start of a carrier only once.

**Test.** `a_shift_that_a_carrier_had_no_room_for_is_asked_for_again_though_it_has_the_next`,
`a_gap_is_filled_by_a_carrier_that_lacked_the_pack_when_it_was_first_asked` and `what_two_plants_have_is_no_gap`, in the simulator's
`delivery/carriers.rs`.

**Cost.** A new kind of offer. The shifts after a gap are sent again when it is filled.

**Also tried, or left.** The first try wrote the start of a chain as seal number 0, which has no encoding, and no tablet could sync.
