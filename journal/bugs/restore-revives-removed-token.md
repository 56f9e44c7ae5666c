# A restore brought back a removed token

A model found it, as the tester `review`. A token that was removed after a backup gave orders again once that backup was restored, and
nothing said so.

**Cause.** A backup has the tokens as they were, and a removal is in no history.

**Fix.** A restore suspends every named token, and names each. `twinlaw token resume` lets one work again with the same secret. Naming them
alone would have left the default unsafe. The owner's token comes back as it was: no command removes it, and the backup holds the node's key
anyway.

**Test.** `a_restored_token_works_only_once_it_is_resumed`.

**Cost.** After a restore, clients with named tokens get 401 until the operator resumes them.
