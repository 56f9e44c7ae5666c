# A repeat takes an escape for its own hold

**Found by** a model, as a tester of [the fix for repeats](repeated-release-of-an-escape-succeeded.md).

**How it showed.** One order releases a part, holds it and lifts that hold. A crack makes the part an escape. The order's repeat exits with 0.

**Cause.** The plant excused a status that a later step of the same order could have caused, and could not tell that step's doing from anyone else's.

**Fix.** No step is excused any more. See [a repeat answers for now](../a-repeat-answers-for-now.md).

**Test.** `cases/orders/repeat_takes_an_escape_for_its_own_hold.py`.

**Cost.** An order that undoes itself exits with 3 when it is repeated.
