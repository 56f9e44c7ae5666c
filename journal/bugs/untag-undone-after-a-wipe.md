# An `untag` that is repeated after a restore and a wipe brings the tag back

**Not fixed.** The outside checker found it. Release 7f7db13 has it too.

**How it shows.** A tablet that was once restored saves a keyed `untag`. Its store is wiped, and the call is repeated before the tablet has the add again. The tag comes back everywhere.

**Cause.** [The copy with the least saving decides](untag-repeated-without-its-add.md), and a wipe sets the generation back to 0. The test for a late copy also goes by generation, so it cannot find such a repeat of a fix, measurement or finding late. That was read in the code, and not run.

**What would not work.** Going by time alone would let a restored tablet with a slow clock undo an `untag`, which `an_untag_with_its_own_date_removes_what_its_first_copy_did` forbids.

**Not tried.** Keep the generation beside the key as well, and start a wiped store above it.
