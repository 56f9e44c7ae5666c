# A log that was put back just before a stop was no loss

**Found by** a model, as tester.

**How it showed.** An earlier copy was written over a running lone plant's log, and the plant was stopped. After the next start a held part read `released`, and no loss was reported.

**Cause.** [Only a write or a short read noticed](noticed-cut-forgotten-at-the-restart.md) such a cut.

**Fix.** A stop looks at the end of the log, the shelf and the journal. So do `/health` and the status. A model that tested the first fix saw that those left out the journal.

A node that is killed before any of those leaves the folder of one that never took the hold, as a disk snapshot does.

**Test.** `an_earlier_copy_that_no_write_has_met_is_a_loss_if_the_store_has_looked_for_it`, in the store, and `cases/disk/health_check_misses_a_cut_journal.py`.

**Cost.** Up to three small reads for each status.
