# A plant that was over half full never started again

**Found by** the tester `disk`, a model.

**How it showed.** After a sector in an early photo, every start exited with "the disk is full".

**Cause.** The plant removed its checkpoint so that the next start would cut the log, and a cut first copies the rest of the log to the shelf.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). That needs no room. Past parity, a plant keeps its
checkpoint unless it has room for the cut, so it starts and serves all else. The photo then stays damaged until there is room, and a plant that has
also lost its index still does not start without it. The script in `cases/disk` takes the parity too, and is still expected to fail. I thought about
moving the log to the shelf from its end, but admitting it again needs the same room.

**Test.** `eight_pages_in_a_row_are_restored_on_a_full_disk_also_across_stripes` in the store's `parity.rs`, and
`a_damaged_photo_does_not_keep_a_plant_with_little_room_from_starting` in its `damage.rs`.

**Cost.** That of parity.
