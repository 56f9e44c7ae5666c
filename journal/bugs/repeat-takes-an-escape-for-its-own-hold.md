# A repeat takes an escape for its own hold

This is open.

**Found by** a model, as a tester of [the fix for repeats](repeated-release-of-an-escape-succeeded.md).

**How it shows.** One order releases a part, holds it and lifts that hold. A crack makes the part an escape. The order's repeat exits with 0.

**Cause.** A repeat passes over a step that its own order undid. By the tester's reading, it overlooks that the order also lifted the hold.

**Fix.** None was tried.

**Test.** `cases/known/repeat_takes_an_escape_for_its_own_hold.py` is expected to fail.
