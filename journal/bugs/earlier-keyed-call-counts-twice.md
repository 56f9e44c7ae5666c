# A keyed call of an earlier release counted twice

**Found by** an earlier fixer and the tester `t-operator`, both models.

**How it showed.** The call was saved before the upgrade, and repeated offline after a restore.

**Cause.** The first run has no call mark.

**Fix.** Under laws 2 it has the key's nonce. Once a marked run shows that nonce to be a key's, patches with it are copies if they say the same at the
same place.

**Test.** `a_call_that_was_saved_under_laws_2_counts_once_with_its_repeat_but_not_with_other_patches`, and the vector `repeated-after-an-upgrade`.

**Cost.** A folded lane keeps about 64 bytes for each run, and for each patch that is no measurement.

**What did not work.** At first, an old call that took several runs in one lane was matched only in its first. Places now count from the least height of the
unmarked runs: see `a_call_that_took_several_runs_under_laws_2_counts_once_with_its_repeat`. If two lives both saved it under laws 2, the repeat matches only the lower.

Release 0.1.0 wrote nothing of the key into history, and the backup is from before its memo. So no node can tell these two apart:

1. The tablet saves +10 under the key `a`, syncs and is restored. It gets +10 under `a` again. The total must be 10.
2. The tablet saves +10 under the key `b`, syncs and is restored. It gets +10 under `a`. The total must be 20.

`cases/upgrade/earlier_keyed_call_counts_twice.py` shows the first. Waiting brings no more evidence, since the only trace of the key was in the lost folder.
To take equal patches for copies would lose a saved count in the second.

A refusal would not do either. The tablet is offline and holds no trace of the call, so it would have to refuse every keyed call until it has synced. Apps send a key with each call, so
an inspector could then record no failure. A wiped tablet does not even know that it once ran that release.
