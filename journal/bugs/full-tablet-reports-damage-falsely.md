# A full tablet reported damage that it did not have

**Found by** a tester of the operator's tools, a model.

**How it showed.** A restored tablet with a shift of its earlier life on its shelf was started on a full disk. Its status said that the log was damaged.

**Cause.** Each start tries to move such shifts to the log, and gave the words for a damaged log whenever it had no room.

**Fix.** It says so only while a loss of the log is on record. `unsent` counts what is on the shelf in any case.

**Test.** `cases/disk/full_tablet_reports_damage_falsely.py`.

**Cost.** None.
