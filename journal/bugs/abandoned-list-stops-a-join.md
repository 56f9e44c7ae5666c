# An abandoned list of keepers can make a join wait

**Found by** a tester, a model. It came with [the rule for consent](snapshot-forgets-who-joined.md).

**How it showed.** A plant had forked when the fleet had two. Its only keeper of that time was dead, and a fifth plant could not join the other three.

**Cause.** A joining plant goes by the last list on each branch of the other's chain.

**Fix.** A joining plant no longer looks at the others' lists. It [waits for every plant that counts](image-from-before-the-first-tick.md), so the wait is now the rule, and `retire` ends it.

**Test.** `cases/members/abandoned_list_stops_a_join.py`. At first it passed in one run of ten, in which the plant went on from the branch that had the list.
It now makes the other branch the higher. The first guess, that the list had yet to be declared, was wrong.
