# A keyed call's repeat gets 409 after damage to a journal of 0.1.0

A model suspected it, and the script `earlier_journal_loses_a_keyed_calls_ids` shows it. The call counts once, but its repeat does not get its ids.

**Cause.** A key's memo names its patches by id. After a lost batch they get new ids, and that release's journal has no prints to tell which they were.

**Fix.** Such patches are [set aside](../journal-without-guesses.md), and so is a key that has no patch left. The repeat then saves them once. A call that kept some of its patches still gets 409.

**What was rejected.** A search by content could take an equal patch of another call for a lost one, and answer that a lost patch is saved.
The order of the journal's records might tell, but a memo does not name its parts, and calls share batches. That was not tried.
