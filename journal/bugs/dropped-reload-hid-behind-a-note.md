# A reload that was dropped before its sweep hid behind a later note

**Found** by a model that tested the hold for struck values, from reading the code.

**How it showed.** A reload ended a part's escape, and the plant dropped that lane before its sweep had looked at it. The part then got a count or a note.
The plant wrote no hold, and its export read `released`.

**Cause.** A plant holds no part that has not changed since the upgrade. It looked for a change only among the runs in its log, and asked the catalogue
only if there were none. So one harmless run above the floor hid the reload below it.

**Fix.** Once a plant has dropped any history from after the upgrade, every run since the upgrade counts as a change.

**Test.** `a_reload_ends_no_escape_of_a_part_that_is_archived_before_or_after_it` has a third history, which failed before the fix.

**Cost.** A part that was released on a value in question before the upgrade may now be held for a mere note. Fetching its old runs would tell the two apart,
but a hold errs on the safe side, and such a part needs a look anyway.
