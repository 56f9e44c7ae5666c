# `receive` refused a long file from `send`

**Found by** an earlier fixer, a model.

**How it showed.** `send` wrote a file with more runs than one suffix may have, and exited 0. No node would take it.

**Cause.** A file was one suffix, and `send` counted nothing.

**Fix.** `receive` halves such a file where no shift is open, until each piece is within the limits. A file that repeats a pack is not halved. `send` fails past 4 GiB.

**Test.** `cases/limits/file_past_the_limit_on_runs.py`, which is run by hand. The limit of 4 GiB has no test.

**Cost.** Such a file is checked and written to the disk several times, and is not admitted in one commit.
