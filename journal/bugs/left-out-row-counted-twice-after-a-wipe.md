# A row that was left out counted twice after a wipe

**Found by** a tester, a model.

**How it showed.** `--only-new` left out a part's row, since another tablet had loaded it. After a wipe and a sync, the same load saved that row.

**Cause.** The load wrote nothing on that part, so the sync did not bring its lane back.

**Fix.** Such a load leaves a note on the part, unless the tablet already has a load there or row marks make the rows count once.

**Test.** `a_load_notes_once_that_it_left_out_another_tablets_row`, and `cases/reloads/left_out_row_counts_twice_after_a_wipe_and_a_sync.py`.

**Cost.** At most one note in a part's trail for each tablet.
