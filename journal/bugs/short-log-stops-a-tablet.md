# A tablet that lost all of a short log never started

**Found by** a tester, a model.

**How it showed.** The log fitted in one sector and had no parity. Each start exited, with a sound journal unsent.

**Cause.** A log with no readable record was left to the operator, whose choices all drop the journal.

**Fix.** At a tablet, and for every shelf, such a file becomes the record of its own loss, as a journal's did. A plant's log is still left alone.

**Test.** `a_tablet_delivers_its_journal_though_nothing_of_its_log_or_shelf_can_be_read` in the runtime's `losses.rs`, and the script in `cases/upgrade`.

**Cost.** None.
