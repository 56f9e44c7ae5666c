# A recall spared what a slow tablet had dated before its clock was checked

**Who found it.** The model that built the check.

**How it showed.** A tablet fell an hour behind, measured and synced. A recall since half an hour ago spared the value.

**Cause.** Only the values after the sync got the behind mark, and a saved patch cannot change.

**Fix.** A tablet with unsent work tells its time, and the plant notes a lag. In a recall, that plant voids by id each spared value that the lag would bring under it.
A note by the tablet in each lane would have reached every plant, but would put patches that nobody sent into the history. A lag in the witness would change the format of packs and exports.

**Test.** `a_recall_adds_the_lag_that_a_sync_showed_to_the_dates_that_the_tablet_gave_before_it`.

**Cost.** One message of about 12 bytes in a sync with work, and a note for a slow tablet. Only that plant knows the lag: another may release the part before the void comes, and a wipe loses the lag.
Values that a file dated within the lag are voided too. A clock that no plant sees is still trusted.
