# CI filled its disk

- **Found by:** CI.
- **How it showed:** A run failed in five stages at once, with `No space left on device`. The commit had passed a full run on the same kind of machine.
- **Cause:** The run that passed had incremental builds switched off by its caller, so it did not show what `.ci/run` takes by itself. Build folders of other checkouts had also left only 22 GB of the disk free.
- **Fix:** `.ci/run` builds without incremental state or debug information, and its summary says how much of the disk is free.
- **Test:** None: a full run from a fresh clone was measured instead.
- **Cost:** A panic in CI names its own line, but its backtrace has no line numbers.
