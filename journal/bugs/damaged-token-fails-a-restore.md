# A damaged token made a finished restore fail

**Found by** a tester of the operator's tools, a model.

**How it showed.** `restore` made the whole folder and then exited 1. It never said that the other tokens were suspended, and a second try found the folder taken.

**Cause.** It listed the tokens for its warnings, and one file that could not be read failed the list.

**Fix.** Such a file gets a warning of its own.

**Test.** `cases/backups/damaged_token_fails_a_restore.py`.

**Cost.** None.
