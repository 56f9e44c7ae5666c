# A keyed call of an earlier release counted twice

**Found by** an earlier fixer and the tester `t-operator`, both models.

**How it showed.** The call was saved before the upgrade, and repeated offline after a restore.

**Cause.** The first run has no call mark.

**Fix.** Under laws 2 it has the key's nonce. Once a marked run shows that nonce to be a key's, patches with it are copies if they say the same at the
same place.

**Test.** `a_call_that_was_saved_under_laws_2_counts_once_with_its_repeat_but_not_with_other_patches`, and the vector `repeated-after-an-upgrade`.

**Cost.** A folded lane keeps about 64 bytes for each run, and for each patch that is no measurement.

**What did not work.** An old call that took several runs in one lane is matched only in its first. Release 0.1.0 wrote nothing of the key into
history, so its call and a repeat are byte for byte two honest calls that say the same, which must both count.
`cases/known/earlier_keyed_call_counts_twice.py` shows that.
