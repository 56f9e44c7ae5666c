# A repeated call got no warnings

**Found by** a tester, a model.

**How it showed.** A client lost the first answer, and the repeat said nothing of a failing value.

**Cause.** Only the ids were found again.

**Fix.** The saved patches are checked, with the plans and voids that their runs saw. That also works after a restore.

**Test.** `a_repeated_call_is_warned_of_what_failed_or_was_void_when_it_was_saved`. An older test demanded no warnings of a repeat, and now demands as
many as at first.

**Cost.** A repeat folds its lanes.
