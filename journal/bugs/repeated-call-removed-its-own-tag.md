# A repeated call removed its own last tag

**Found by** a model that tested `b026280d`.

**How it showed.** One keyed call had a tag, an untag and the tag again. After its repeat at a restored tablet, the tag was gone.

**Cause.** A listed tag removes the lower ones of its nonce. Both copies have the key's nonce, and lie at different heights.

**Fix.** In a run of schema 5, the tags of a call go by their places in it. Runs of schema 4 read as they did.

**Test.** `test_the_tags_of_a_call_go_by_their_places`, which both readers must pass.

**Cost.** None.
