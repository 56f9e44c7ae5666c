# `adopt --name` halved another writer's shift

The tester `t-record`, a model, reproduced this lead. Giving up one tablet showed the pass, and not the failure, of another tablet's shift from the same carrier's file.

**Cause.** The whole file was one suffix, and was given up as one.

**Fix.** Files are cut into single shifts and ticks before they are shelved, as in [carried shifts stay tied](carried-shifts-stay-tied.md).

**Test.** `cases/stranded/adopt_name_halves_another_writers_shift.py`, which fails at the last release.

**Cost.** None beyond that change.
