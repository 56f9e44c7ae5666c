# A tablet took a cursor although a cut had taken what it saw

**Found by** a tester, a model, who read the fix for [cursors across restarts](cursor-across-restarts-and-a-restore.md). That fix brought it.

**How it showed.** The feed showed an unsealed failure. The tablet restarted, sealed it, and lost that pack in a cut. It took the cursor, and never told that the part read `released` again.

**Cause.** The note of a life was closed at the next start, and only damage to the journal dropped it.

**Fix.** A start with any loss on record drops the earlier lives. A loss is on record before anything is given up, so a crash cannot hide it.

**Test.** `a_cut_that_takes_what_a_cursor_saw_in_the_journal_makes_it_stale_after_any_restarts`, in the runtime's `losses.rs`.

**Cost.** Until an operator accepts the loss, each restart refuses the cursors that had seen unsealed patches.
