# A peer's copy could not be written over an unreadable sector

The simulator found it, once it damaged a plant's log with `EIO` and no parity. The plant fetched the pack again and again, and each try failed with that error.

**Cause.** A sector that cannot be read can only be written whole. Restoring from parity knew that. Mending from a copy wrote just the pack, which ended within the sector.

**Fix.** Both now go through one function, which writes whole pages when a narrower write fails.

**Test.** `damage::a_copy_mends_a_pack_that_fills_only_a_part_of_an_unreadable_sector`.

**Cost.** None.
