# A plant that was over half full never started again

**Found by** the tester `disk`, a model.

**How it showed.** After a sector in an early photo, every start exited with "the disk is full".

**Cause.** The plant removed its checkpoint so that the next start would cut the log, and a cut first copies the rest of the log to the shelf.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). That needs no room. Past parity the cut goes in steps.
The rest of the log is split into small files, from its end. Each is removed once the shelf has it, and the shelf frees its files one by one as they are
admitted again. A running plant first reads the rest of its log to learn how much room that takes, and goes on serving if it has less.

An earlier attempt moved the log to the shelf from its end, which leaves the shelf in the wrong order to be freed. My first estimate forgot that a large shift
which waits for a cause is also in a spool's file.

**Test.** `eight_pages_in_a_row_are_restored_on_a_full_disk_also_across_stripes` in the store's `parity.rs`, and
`a_damaged_photo_does_not_keep_a_plant_with_little_room_from_starting` in its `damage.rs`. The steps are in `little_room.rs`, with crashes, and the script is in `cases/disk`.

**Cost.** That of parity. A cut reads the rest of the log once more, and with little room writes it once more. A crash during such a cut loses the memos of the steps
that were done, and may put one more loss on record. A plant that has lost its index too, and lacks even that room, does not start until it has it.
