# The third try of a keyed call was refused

The tester of laws 3, a model, found it.

**How it showed.** A call of two runs was saved by two lives of a tablet. A third life fetched both and answered `key-reused`.

**Cause.** The tablet expected whole copies one after another, and these shared their first run.

**Fix.** It matches each saved patch by the place in its run's call mark.

**Test.** `cases/laws/third_try_of_a_call_is_refused.py`.

**Cost.** None.
