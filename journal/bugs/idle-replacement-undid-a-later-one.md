# A replacement that changed nothing undid a later one

**Found by** a model, as a developer.

**How it showed.** A keyed `replace` found all of its rows recorded. A later one corrected a value. After a wipe and a sync, the first call's repeat withdrew that correction.

**Cause.** A key's mark is in the runs that its load writes, and this load wrote none.

**Fix.** Such a call saves a note with the mark, on the file's first part.

**Test.** `forgetting::the_repeat_of_a_replacement_that_changed_nothing_undoes_no_later_one`.

**Cost.** One note in that part's trail.
