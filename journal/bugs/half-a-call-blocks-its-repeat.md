# Half a keyed call blocked its repeat

**Found by** the tester `t-record`, a model.

**How it showed.** After two restores, one part of a keyed call survived as a piece. Each repeat got 409, so the crack on its other part was never saved.

**Cause.** One run with the key's nonce was taken to show that the whole call was saved.

**Fix.** The tablet saves the call in each lane that lacks it. If the first copy comes after all, laws 3 count the two once.

**Test.** `a_call_counts_once_though_a_restore_took_the_memory_of_its_key`. It demanded the 409, and now demands that the missing part is saved and counts once.

**Cost.** The repeat has new ids for those parts.
