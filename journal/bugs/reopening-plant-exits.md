# A plant that reopened its store exited

A model found it, as the tester `starts`. It failed with "Address already in use", for its own peer port.

**Cause.** The task that had the port was told to end, and was not waited for.

**Fix.** It is waited for.

**Test.** The case, `cases/sick/reopening_plant_exits.py`.

**Cost.** None.
