# `--start-alone` applied again after a cut

A model found it, as the tester `starts`. A plant that had once been started with it reopened its damaged store, cut its log, and read
`in-work` for a part that it had held.

**Cause.** Reopening used the same settings again.

**Fix.** The option holds only for the first opening.

**Test.** The case, `cases/members/start_alone_applies_again.py`.

**Cost.** Such a plant waits for the others after it reopens, or for a new start with the option.
