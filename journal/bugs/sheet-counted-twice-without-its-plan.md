# An unchanged sheet counted twice if the backup lacked its plan

**Found by** a model that tested `b026280d`.

**How it showed.** A sheet with no times was loaded before and after a restore. Each value counted twice if the backup was older than the part's plan.

**Cause.** The load's nonce depended on whether a held plan passed the rows.

**Fix.** If the load has a time of writing or a key, any untimed value makes the nonce depend on that, whatever the plans say.

**Test.** `loading::keyed::an_unwritten_sheet_counts_once_though_the_backup_lacks_its_plan`.

**Cost.** After a restore, a passing sheet that was written again with the same text is taken for a possible retest.

**What the fix broke (open).** `b026280d` gave a passing sheet the other nonce. If a tablet is upgraded, restored from before that load, and loads the sheet again before a sync, the values count twice. A run has only one nonce, and
the restored tablet cannot know which release made the first load. The fix stays, since the old bug could strike after any restore. Such a load now [waits for a sync](load-after-a-wipe-went-by-a-guess.md).
