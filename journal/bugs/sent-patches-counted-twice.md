# Delivered patches came again under new ids

**Found by** the tester `disk`, a model.

**How it showed.** After a sector in a tablet's log or journal, a counter of 200 read 400 at every plant.

**Cause.** Sealed records stayed in a short journal. When damage took them from the log or changed their ids, a start took them for unsent.

**Fix.** Parity restores the sector in place, so nothing is lost ([the design](lost-sectors.md)). Each seal is now followed by a durable note that
cancels the journal, and a start drops sealed records that an earlier release or a crash left.

**Test.** The sweeps in the runtime's `sectors.rs`, and `delivered_patches_do_not_come_again` in `wide_damage.rs`.

**Cost.** That of parity, and one more commit of the journal for each seal.
