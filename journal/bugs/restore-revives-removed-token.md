# A restore brought back a removed token

A model found it, as the tester `review`. A token that was removed after a backup gave orders again once that backup was restored, and
nothing said so.

**Cause.** A backup has the tokens as they were, and a removal is in no history.

**Fix.** A restore suspends every named token, and names each. `twinlaw token resume` lets one work again with the same secret. Naming them
alone would have left the default unsafe.

At first the owner's token came back as it was, since no command removes it. But an operator can replace a leaked one by editing its file, and a
restore undid that. So a restore now makes a new one, and says so.

**Test.** `a_restored_token_works_only_once_it_is_resumed` and `a_restore_does_not_bring_back_the_owners_token`.

**Cost.** After a restore, clients with named tokens get 401 until the operator resumes them. A client with a copy of the owner's token needs the new one.
