# An old value answered one of over 32 reworks

The tester of laws 3, a model, found it.

**How it showed.** A sample was measured again, a value from years before was loaded, and the new one was withdrawn. The finding stayed closed.

**Cause.** In a long list only the reworks that still waited were barred, so the old value went on in an open run that listed its own.

**Fix.** A dated value goes in no run that lists a rework which it precedes.

**Test.** `cases/laws/early_value_answers_one_of_many_reworks.py`.

**Cost.** In such a lane, each dated value costs a pass over its run's `seen`.
