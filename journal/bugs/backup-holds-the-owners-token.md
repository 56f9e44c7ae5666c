# A backup held the owner's live token

**Found by** a model that tested `b026280d`.

**How it showed.** The running node took the token in a backup's `data/api-token`.

**Cause.** The backup copied it with the other settings, though a restore makes a new one.

**Fix.** It is left out. Earlier backups that have it still restore.

**Test.** `access::a_restore_does_not_bring_back_the_owners_token`. The test of a lost sector no longer expects a damaged token to fail a backup.

**Cost.** None.
