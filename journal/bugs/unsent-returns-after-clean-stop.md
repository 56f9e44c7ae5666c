# `unsent` came back after a clean stop

**Found by** an earlier tester, a model.

**How it showed.** A tablet synced, was stopped with SIGTERM at once, and was started offline. It counted the whole shift as unsent.

**Cause.** What a plant has saved is written down in a later sweep, and a stop dropped that.

**Fix.** A stop writes it, after the last job has ended.

**Test.** `cases/tablets/unsent_returns_after_clean_stop.py`. The simulator has no clean stop.

**Cost.** One small write at a stop.

**Also tried, or left.** After a kill or a power loss in that moment the count is still too high, and never too low.
