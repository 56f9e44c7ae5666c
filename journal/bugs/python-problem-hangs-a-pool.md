# The Python client's errors hung a pool

A model found it, as the tester `clients`. Any error from a node hung a `multiprocessing.Pool`.

**Cause.** `Problem` could not be unpickled.

**Fix.** It says how it is made again.

**Test.** `test_a_problem_can_pass_between_processes`.

**Cost.** None.
