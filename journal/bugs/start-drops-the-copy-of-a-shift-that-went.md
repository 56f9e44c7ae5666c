# A tablet's start drops its shelf's copy of the last shift that it let go of

**Found by** a model, in a sweep of the simulator (`budgets` 7700392 at `0c056a21`).

**How it showed.** A tablet's backup, once opened, lacked one pack of the tablet's shelf.

**Cause.** The tablet had let go of its early shifts, and then imported a plant's file, which put copies of them on its shelf. A start offers the log each of the tablet's own shelved shifts, and removes those that the log knows (`Rescue::settle`). The log knows the last shift that went by its id, though it no longer has the pack. The earlier ones stay on the shelf.

**Fix.** A start keeps a shelved shift that the log has let go of, like the earlier ones. The copy is a spare one, and would be the last only if every plant then lost that shift.

**Test.** `a_start_keeps_an_imported_copy_of_the_last_shift_that_went` in the simulator.

**Cost.** None.
