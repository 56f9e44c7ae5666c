# An abandoned list of keepers can make a join wait (open)

**Found by** a tester, a model. It came with [the rule for consent](snapshot-forgets-who-joined.md).

**How it showed.** A plant had forked when the fleet had two. Its only keeper of that time was dead, and a fifth plant could not join the other three.

**Cause.** A joining plant goes by the last list on each branch of the other's chain.

**Fix.** None. The wait ends when the dead plant is back or retired.

**Test.** `cases/starts/abandoned_list_stops_a_join.py`, which is marked as expected to fail. At first it passed in one run of ten, in which the plant went on from the branch that had the list.
It now makes the other branch the higher. The first guess, that the list had yet to be declared, was wrong.

**Cost.** None.

**Also tried, or left.** Going by the highest branch, or by any one, is wrong when that is the abandoned one, and the old bug let a release pass a hold. The plant would have to send its lists in force with its roster. That was not built.
