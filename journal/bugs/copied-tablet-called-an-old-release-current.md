# A tablet's folder that was copied back called an old release current

**Found by** a tester, a model.

**How it showed.** A stopped tablet's folder was copied, the tablet showed a hold, and the copy was put back. The part read `released` and not stale.

**Cause.** Only `twinlaw backup` cleared the record of what plants had served.

**Fix.** A start that finds the folder to be a copy clears it too.

**Test.** `folder::tests::each_part_is_stale_in_a_copy_of_a_tablets_folder`.

**Cost.** A folder that is moved by copying is stale until its next sync.
